# A release needs only Go, and an upgrade is an audit scenario

## The problem

There was no version, archive or image. The guide said that a cluster could be upgraded one machine at a time, but the only evidence
was a restart on the same build.

## Building

GoReleaser makes the archives and the image's layer, and crane makes the image. `scripts/release` installs both at fixed versions, outside every `go.mod`.
That is e41404f. GoReleaser is held at v2.17.0, since v2.18.2 needs Go 1.27.

These options were only argued.

| option | why not |
| --- | --- |
| GoReleaser's own images | They need Docker, or ko. |
| ko | It puts the program under `/ko-app`, and the Helm chart expects `/keelwright`. |
| a program of our own on go-containerregistry | It would be one more module to keep, for what four commands of crane do. |
| `go build` and `tar` in a loop | It is lighter: GoReleaser took six minutes of CPU time to compile. But signatures, packages and publishing are a few lines each in GoReleaser, when they are wanted. |

The first build could not have been reproduced. The program's time in each archive was that of the build, although `builds_info` named another.
Setting the file's own time, with `mod_timestamp`, fixed it. `scripts/check-release` exists to find such things.

## Testing an upgrade

The audit already records what every process sees and checks each promise, so an upgrade is [one more script](../verify/audit/upgrade.go) for it (aaa810b).
The earlier commit's *audit* is built too, and plays the clients and services. So the SDK and the stores are upgraded, and not only the acceptors.
That relies on both audits reading the same settings and writing the same record.

The scenarios can fail. From ea3cd28, `reserve-upgrade` stops at once, because the reservation store refuses its old tables. That is why the upgrades start from 81eaf82.
With the version of messages changed in the new build, `upgrade` fails too.

The formats have changed since, and `oldestCompatible` is `HEAD`. From 13bc0df0 to 510873a7, all six scenarios passed once, at 200 transactions a second. A further run of `sql-upgrade`, from 510873a7 to itself, starved MariaDB and had [late answers](bugs/check-50-a-lease-ends-late-on-a-starved-server.md).
The test is not pinned to 13bc0df0, since that build has bugs of its own which could fail it by chance.

At 6c42895 all six scenarios kept every promise, on a very busy machine. The slowest lock took 3.1 s.

Keeping old programs in the repository would have made the test independent of git's history, at tens of megabytes for each platform. That was only argued.

**Commits.** The build is in `e41404f`, and the test of upgrades in `aaa810b`.
