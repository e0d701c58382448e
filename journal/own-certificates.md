# The users' own certificates

Every node held the authority's key, and replacing the authority took a full stop. A firm with its own authority allows neither.

## Who is a node

A link carries no password, so its certificate is the only proof. "Signed by the authority" was enough while that authority signed nothing else. A firm's signs for laptops too.

| Rule | Result |
|---|---|
| Any certificate of the bundle, with a warning in the manual | Any employee could read and write all rows. |
| The certificate names the host that was dialled | Says nothing about a caller. |
| The same subject, or the same O and OU, as the node's own | Many issuers write only a common name, or one O for all. |
| Names of the ledger's members | A node that joins is not one yet, nor is `winnow give-up`. |
| **A list of names, with `*`** | One more file, which need not change as nodes are added. Chosen. |

A certificate that an authority of `winnow secrets` has signed directly needs no listed name. So old folders work as they are, and a cluster can hold both kinds while it changes over.

## Reading them again

| Option | Result |
|---|---|
| A signal or a statement | Every tool that renews certificates would need a hook. |
| Events of the file system | They miss the target of a symbolic link. |
| Change times | `cp -p` keeps them. |
| **Hash five small files each second** | Chosen. Two equal looks are needed, since a bundle that ends between two certificates is well formed. |

Closing all open links would make each renewal look like a crash to the node's peers. Keeping them all, as at first, left a stolen key in use until each node had restarted.
Cutting only the untrusted ones would cut every busy link when an old authority is removed. So after each change a node dials anew and lets its old links drain, and cuts the untrusted ones 2 s later.

## What is refused

The set is put through the check that a peer would make, so a mistake shows at once, and not when a link next opens. That also found a `ca.key` of another authority,
which used to found a cluster that nobody could join.

Signatures with RSASSA-PSS were accepted at first, since links work with them. On a running cluster the JDBC driver then refused channel binding, which the `winnow` commands insist on off loopback. They are now refused.

## Result

`SecuredClusterTest` replaces authority, keys and certificates on three nodes, with a mismatched key and a cut file on the way. Three feeds keep opening connections with `verify-full`, and retry nothing.
None failed, no leader was elected and no node was marked down. In three runs of 6,000 to 8,000 writes, the slowest took 170 ms, with all processes on three cores.
