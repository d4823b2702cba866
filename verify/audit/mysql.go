//go:build linux

package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
)

const mysqlPrograms = "KEELWRIGHT_TEST_MYSQL_BIN"

// mysqlScenarios put MySQL where others have MariaDB.
var mysqlScenarios = []scenario{
	{"mysql-replicas", onMySQL(withSQLReplicas), replicasAndServers},
	{"mysql-crashes", onMySQL(withSQLReplicas), serverCrashes},
	{"mysql-failover", onMySQL(withMariaDBStandby), mariaDBFailover},
	{"mysql-steps-chaos", onMySQL(withSQLBookings), chaos},
	{"mysql-joined-halfway", onMySQL(joinedWith(habits{Halfway: true})).seeing(haltedInEveryWay()...), chaos},
	{"mysql-joined-locks", onMySQL(joinedWith(habits{Seats: true})).seeing("sailings sold out"), blackout},
	{"mysql-hung", onMySQL(evictingSQL), hungHandlers},
	{"mysql-unsafe-servers", onMySQL(onEveryDatabase).seeing("servers that stopped syncing"), unsafeServers},
}

func onMySQL(s settings) settings {
	s.MySQL = true
	return s
}

// serverCrashes kills a server while it holds dozens of parts, all of which its recovery must keep.
func serverCrashes(r *rig) {
	for range 5 {
		r.jam("yard")
		r.sleep(0.3, 0.6)
		r.crashServer("vessel", func() { r.unjam("yard") })
		r.sleep(6, 7)
	}
}

var mysqlWords = strings.NewReplacer("CHANGE MASTER", "CHANGE REPLICATION SOURCE", "MASTER_USE_GTID = no", "SOURCE_AUTO_POSITION = 1",
	"MASTER", "SOURCE", "-master-", "-source-", "SLAVE", "REPLICA", "Slave", "Replica", "-slave-", "-replica-",
	"--enforce_storage_engine=InnoDB", "--disabled_storage_engines=ARCHIVE,BLACKHOLE,CSV,FEDERATED,MEMORY,MRG_MYISAM,MyISAM",
	"--auth-root-authentication-method=normal", "--initialize-insecure")

// say puts one of MariaDB's statements or options into the words of the server that the scenario has in its place.
func (r *rig) say(text string) string {
	if r.MySQL {
		return mysqlWords.Replace(text)
	}
	return text
}

// sayCommand does the same for a program of MariaDB's, and leaves any other as it is.
func (r *rig) sayCommand(home string, args []string) []string {
	if !r.MySQL || !strings.HasPrefix(args[0], "mariadb") {
		return args
	}
	said := []string{filepath.Join(os.Getenv(mysqlPrograms), "mysqld")}
	for _, option := range args[1:] {
		said = append(said, r.say(option))
	}
	if slices.Contains(said, "--initialize-insecure") {
		must(os.WriteFile(home+"/init.sql", []byte("CREATE DATABASE test CHARACTER SET utf8mb4;\nCREATE USER root;\nGRANT REPLICATION SLAVE ON *.* TO root;\n"), 0o644))
		return append(said, "--init-file="+home+"/init.sql")
	}
	return append(said, "--mysqlx=OFF", "--plugin-load=semisync_source.so;semisync_replica.so", "--gtid-mode=ON", "--enforce-gtid-consistency=ON",
		"--replica-parallel-workers=0", "--xa-detach-on-prepare=OFF")
}
