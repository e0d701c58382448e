"""Makes, reflects and fills a table with SQLAlchemy. Argument: URL."""

import sys

import sqlalchemy as sa

engine = sa.create_engine(sys.argv[1], isolation_level="AUTOCOMMIT")
made = sa.Table(
    "books",
    sa.MetaData(),
    sa.Column("id", sa.BigInteger, primary_key=True, autoincrement=False),
    sa.Column("desk", sa.String(8), nullable=False, server_default="main", index=True),
)
made.create(engine)
books = sa.Table("books", sa.MetaData(), autoload_with=engine)
print(books.c.desk.type, books.c.desk.server_default.arg, [index.name for index in books.indexes])
with engine.connect() as db:
    for ids in [1, 2], [2, 3]:
        print(db.execute(books.insert().returning(books), [{"id": id} for id in ids]).all())
made.drop(engine)
