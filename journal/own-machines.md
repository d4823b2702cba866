# The main job when services have machines of their own

## The question

On one machine the limit of `harborline` is the CPU that 400 processes share, and the disks are modelled. That cannot say what the p99 is when services have cores to spare and real disks, nor what limits it then.
In particular the acceptors coalesce only if the *services* are short of CPU, and here they would have to send every message in a packet of its own. Does that make them the limit?

The smallest cluster that leaves the services spare cores has 3 machines for acceptors, 12 for services and 2 for clients, each with eight cores.
