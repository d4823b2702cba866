# spec-27003. With a spare and no zones, the chart could put half of a group in one zone

**Fixed.** No answer was wrong, but the loss of that zone would have left no majority.

**How it showed.** The search against outside specifications at `aeb32630` installed the chart with `groupSize=6,spares=1` on a control plane with three zones. In 6 installs of 16, one zone had three members.

**Cause.** The spread's selector was the group's, which the spare has too. Seven pods were spread as three, two and two, and nothing made the spare one of the three.

**Fix.** Members are spread among members, and spares among spares. The selector lists the members' ids, which every pod already has as a label.

**The other option** was a new label for the role. Pods are replaced one at a time, so during an upgrade the scheduler would count only those that had it, and could refuse a pod the zone that holds its volume.

**Cost.** An install that is already uneven must move one member, as the changelog says.

**Test.** `TestChartSpreadsAGroupsMembersWithoutItsSpares` (`cmd/keelwright`) checks which pods each constraint selects.
