package localdb

import "fmt"

// ServiceUser has only the privileges that the guides give a service. A store takes other paths for it than for the
// server's administrator, so whatever runs under load should connect as this user.
const ServiceUser = "service_user"

// AsService returns the same address, for connecting as [ServiceUser] to what [Server.CreateForService] has made.
func (a Address) AsService() Address {
	a.user = ServiceUser
	return a
}

// CreateForService is [Server.Create], and also lets [ServiceUser] work in that database.
func (s *Server) CreateForService(database string) error {
	if err := s.Create(database); err != nil {
		return err
	}
	return s.do(s.Kind.serviceGrants(database, s.standby != "")...)
}

// serviceGrants returns the statements with which an administrator makes [ServiceUser], if that has not been done, and
// gives it the guide's privileges in a database. In PostgreSQL they cover the tables that the administrator
// makes later.
func (k Kind) serviceGrants(database string, hasStandby bool) []string {
	if k == Postgres {
		later := "ALTER DEFAULT PRIVILEGES IN SCHEMA " + database
		statements := []string{
			fmt.Sprintf(`DO $$ BEGIN CREATE ROLE %s LOGIN;
				EXCEPTION WHEN duplicate_object OR unique_violation THEN NULL; END $$`, ServiceUser),
			"GRANT USAGE, CREATE ON SCHEMA " + database + " TO " + ServiceUser,
			later + " GRANT SELECT, INSERT, UPDATE, DELETE ON TABLES TO " + ServiceUser,
			later + " GRANT USAGE ON SEQUENCES TO " + ServiceUser,
		}
		if hasStandby {
			statements = append(statements, "GRANT pg_read_all_stats TO "+ServiceUser)
		}
		return statements
	}
	grants := []string{
		"SELECT, INSERT, UPDATE, DELETE, CREATE, TRIGGER ON " + database + ".*", "REFERENCES, PROCESS ON *.*",
	}
	switch {
	case k == MySQL:
		grants = append(grants, "SHOW_ROUTINE, XA_RECOVER_ADMIN, REPLICATION CLIENT ON *.*",
			"SELECT ON performance_schema.*")
	case hasStandby:
		grants = append(grants, "SELECT ON mysql.proc", "SLAVE MONITOR ON *.*")
	default:
		grants = append(grants, "SELECT ON mysql.proc")
	}
	statements := []string{"CREATE USER IF NOT EXISTS " + ServiceUser + "@localhost"}
	for _, grant := range grants {
		statements = append(statements, "GRANT "+grant+" TO "+ServiceUser+"@localhost")
	}
	return statements
}
