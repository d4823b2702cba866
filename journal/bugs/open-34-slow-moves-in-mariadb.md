# open-34. Under load, `shard add` is slow in MariaDB

**Open.** [The audit](../audit-findings.md#the-audit-at-b633fa1b-and-2497dd81) found it. Its scenario `mariadb-shards-kills` shows it, and is too long for a test. The cause has not been traced.
