# The Helm chart

**The problem.** The raw manifest was one StatefulSet with one Secret, so every pod could read every acceptor's key. It also copied its profile to the volume
with a shell, once, so a rotated key never arrived.

## Options

| option | why not |
| --- | --- |
| One StatefulSet, mounting its own key with `subPathExpr` | Kubernetes never updates such a mount, and every node still receives every key. |
| One StatefulSet with cert-manager's CSI driver | It works only with cert-manager. |
| **A StatefulSet for each acceptor** | Chosen. It also lets a member be pinned to the zone that its profile names. |

The price is that Kubernetes no longer restarts the members in turn: a `helm upgrade` would restart all the sets at once. So they are `OnDelete`, and the operator restarts
them. An operator program or a hook with the right to delete pods could do that, and neither could have been tested here.

`serve --data`, `--listen` and `--rejoin-if-empty` replace the shell script, so the profile stays on its read-only mount and is reloaded.

## Checking it without a cluster

kubeconform fetches its schemas when it runs. Decoding strictly into Kubernetes' own Go types needs no network, and shares most of its build with Helm. Building
Helm takes 4.7 minutes of CPU, once, and the validator 6 s more.

The chart was also installed once on a real API server, scheduler and controller manager (1.37.1), with six nodes that existed only as objects. That found one
mistake: `kubeVersion` in the chart refuses a Helm or a server that was built from source, so it is gone. [The guide](../docs/guides/kubernetes.md#what-has-been-tried) lists what remains untried.

**Commits.** The chart is in `40bafbc`, and the raw manifest in its parent. The other options were only argued.
