package winnow.cluster.ledger;

import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.Revision;
import winnow.cluster.ledger.catalog.StoredSubscription;

/** Changes to subscriptions. */
public sealed interface SubscriptionCommand extends ObjectCommand {
  record AddSubscription(long id, StoredSubscription.Settings settings)
      implements SubscriptionCommand {
    @Override
    public Catalog change(Catalog catalog, Revision revision) {
      StoredSubscription made = new StoredSubscription(id, revision, settings);
      return catalog.with(catalog.objects().withSubscriptions(catalog.subscriptions().with(made)));
    }
  }

  /** It does nothing once the subscription has been dropped. */
  record AlterSubscription(long id, StoredSubscription.Settings settings)
      implements SubscriptionCommand {
    @Override
    public Catalog change(Catalog catalog, Revision revision) {
      return catalog.subscriptions().get(id) == null
          ? catalog
          : new AddSubscription(id, settings).change(catalog, revision);
    }
  }

  record RemoveSubscription(long id) implements SubscriptionCommand {
    @Override
    public Catalog change(Catalog catalog, Revision revision) {
      return catalog.with(catalog.objects().withSubscriptions(catalog.subscriptions().without(id)));
    }
  }
}
