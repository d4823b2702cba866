# limit-27. A killed `shard add` needs a person

**Fixed.** It is [open-35](open-35-a-killed-move-leaves-slots-closed.md).
