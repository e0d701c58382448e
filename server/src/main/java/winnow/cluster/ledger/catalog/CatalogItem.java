package winnow.cluster.ledger.catalog;

import java.util.List;
import java.util.function.LongUnaryOperator;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.catalog.NameHistory.Meaning;

/**
 * A small part of {@link CatalogObjects}, so that a restore can send them in entries of any size.
 */
public sealed interface CatalogItem {
  /** The same for another cluster, where each table and object has another id. */
  CatalogItem withIds(LongUnaryOperator newId);

  record OfView(View view) implements CatalogItem {
    @Override
    public CatalogItem withIds(LongUnaryOperator newId) {
      return new OfView(view.withIds(newId));
    }
  }

  record OfRole(StoredRole role) implements CatalogItem {
    @Override
    public CatalogItem withIds(LongUnaryOperator newId) {
      return new OfRole(role.as(newId.applyAsLong(role.id()), role.revision().restored()));
    }
  }

  record OfGrant(Grant grant, Revision revision) implements CatalogItem {
    @Override
    public CatalogItem withIds(LongUnaryOperator newId) {
      long grantee =
          grant.grantee() == Grant.EVERYONE ? Grant.EVERYONE : newId.applyAsLong(grant.grantee());
      return new OfGrant(
          new Grant(grant.power(), newId.applyAsLong(grant.target()), grantee),
          revision.restored());
    }
  }

  record OfSubscription(StoredSubscription subscription) implements CatalogItem {
    @Override
    public CatalogItem withIds(LongUnaryOperator newId) {
      throw new WinnowException(SqlState.DATA_CORRUPTED, "a backup cannot hold a subscription");
    }
  }

  record OfName(String name, List<Meaning> meanings) implements CatalogItem {
    @Override
    public CatalogItem withIds(LongUnaryOperator newId) {
      return new OfName(
          name,
          meanings.stream()
              .map(old -> new Meaning(newId.applyAsLong(old.target()), old.from(), old.until()))
              .toList());
    }
  }

  record OfRelation(long id, RelationPast past) implements CatalogItem {
    @Override
    public CatalogItem withIds(LongUnaryOperator newId) {
      return new OfRelation(newId.applyAsLong(id), past);
    }
  }

  record OfLifetime(long table, TableLifetime lifetime) implements CatalogItem {
    @Override
    public CatalogItem withIds(LongUnaryOperator newId) {
      return new OfLifetime(newId.applyAsLong(table), lifetime.restored());
    }
  }

  record OfOldRows(OldRows rows) implements CatalogItem {
    @Override
    public CatalogItem withIds(LongUnaryOperator newId) {
      return this;
    }
  }

  record OfForgottenNames(ForgottenNames names) implements CatalogItem {
    @Override
    public CatalogItem withIds(LongUnaryOperator newId) {
      return this;
    }
  }

  record LastChange(long watermark) implements CatalogItem {
    @Override
    public CatalogItem withIds(LongUnaryOperator newId) {
      return this;
    }
  }
}
