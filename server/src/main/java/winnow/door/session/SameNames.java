package winnow.door.session;

import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Catalog;
import winnow.cluster.ledger.CatalogCommit;
import winnow.cluster.ledger.Remakes;
import winnow.query.engine.QueryEngine;

/** Refuses a query whose names meant something else, or nothing, at its watermark. */
record SameNames(ReadPoint point) {
  void require(QueryEngine.Prepared plan) {
    Catalog catalog = point.state().catalog();
    for (long id : plan.tables()) {
      Table table = catalog.table(id);
      if (table != null) {
        require("table", table.name(), Remakes.firstWatermark(catalog, table.name()));
      }
    }
    plan.reached()
        .forEach(name -> require("relation", name, Remakes.firstWatermark(catalog, name)));
    plan.remadeColumns().forEach((name, first) -> require("column", name, first));
  }

  private void require(String kind, String name, long firstWatermark) {
    if (point.watermark() < firstWatermark) {
      String what = "\"" + name + "\" was made after watermark " + point.watermark();
      throw point.chosen()
          ? new WinnowException(
              SqlState.INVALID_PARAMETER,
              kind + " " + what,
              "It can be read from watermark %s on. A name that is given again has no past."
                  .formatted(firstWatermark))
          : CatalogCommit.conflict(what);
    }
  }
}
