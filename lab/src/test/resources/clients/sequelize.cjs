// Makes, describes and fills a table with Sequelize, in a zone east of UTC. Argument: URL.
const { Sequelize, DataTypes } = require("sequelize");

async function main() {
  const db = new Sequelize(process.argv[2], { logging: false, timezone: "+05:30" });
  const Fee = db.define("fee", {
    id: { type: DataTypes.BIGINT, primaryKey: true },
    amount: DataTypes.DECIMAL(18, 2),
  });
  await db.sync();
  await Fee.create({ id: 1, amount: "1.25" });
  await Fee.bulkCreate([{ id: 1, amount: "9" }, { id: 2, amount: "2" }]);
  console.log(Object.keys(await db.getQueryInterface().describeTable("fees")).sort().join());
  console.log((await Fee.findAll({ order: ["id"] })).map((fee) => fee.amount).join());
  const local = await db.query("SELECT timestamptz '2026-01-05 09:00Z'::text AS at", { plain: true });
  console.log(local.at);
  await Fee.drop();
  await db.close();
}

main();
