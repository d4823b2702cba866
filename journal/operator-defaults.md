# An operator's defaults

## The problem

A review listed defaults that only a warning guarded. The rule for each was: if it can give a wrong result, lose data or leak, make it a refusal or an explicit choice. None of these changes touches the commit path, and none was timed.

## Readiness

`/readyz` ignored missing lists, and the chart let the next acceptor be evicted 30 s after the last was ready. Refilling an empty disk takes about 270 s at peak, so a drain of nodes with local disks
could make a second bad disk while the first still was one ([ops-200](bugs/ops-200-readiness-ignored-missing-lists.md)).

| option | verdict |
| --- | --- |
| A longer delay | A guess, since the time grows with the load and the retention. |
| Wait only after a disk is known to be lost | Any restart may have been on an old disk that nobody noticed. |
| Not ready while `status` shows a missing list | Chosen. It is the rule that operators were already told to follow. |

Catching up needs the rest of the group, so this would deadlock if starting or finding a member depended on readiness. In the chart neither does: each acceptor is a StatefulSet of its own, whose Service publishes
addresses that are not ready. The price is that a restart makes the other members unready too, until its epochs have closed, and that while a member is down the budget allows no eviction, as before.

## Changed

| default | what could happen | now |
| --- | --- | --- |
| `issue client NAME` could address every service | One application's key could change every service's data. | It needs a list, or `--any-service`. Credentials that exist are unchanged. |
| A retired group's keys stayed valid | Its machines are switched off and given away, with keys that still complete a handshake as acceptors. | `retire` revokes them. |
| The image and the unit served metrics on every address | The services' names and rates leaked. | Loopback. The chart needs the port for its probes, and has a network policy. |
| cert-manager's default policy | Any namespace could get an acceptor's certificate. | The chart refuses until `idsAreReserved` is set. |
| The console admitted the namespace `ingress-nginx` | That project is retired, so whoever made such a namespace was admitted, and a real controller was not. | No default. The chart refuses an Ingress that nothing could reach. |

`retire` spares a member that has not confirmed the retirement, and prints the command. Confirming takes the key, and without it a disputed abort of that group could never be forced to commit.

For cert-manager, refusing only a ClusterIssuer was considered. But pods trust roots and not issuers, so an Issuer of the namespace is no safer if another issuer shares its root. The chart can see neither, so it asks.

## Left as they are

**Credentials do not expire.** Expiry would make safety no better against a theft that is noticed, since revoking needs no clock. And it makes a wrong wall clock, or a forgotten rotation, shut out every service at once with its locks held.
That trades a leak that needs a stolen key for an outage that needs nothing. `--valid-for` is there for those who rotate automatically.

**`init` still writes `client.toml`,** which may address any service. It lies beside the authority's key, and leaves that folder only if somebody copies it. No process can tell two applications that share it from two replicas of one.
Removing it would break every first program, and limiting it to the services of `init` would break those who add one later. The guide to operating now issues a credential for each application, and no longer hands that file out.
