# sql-2205. A dump cannot be loaded into a server that still holds a part

**Fixed.** Found by the attack on the last fixes of databases.

**How it showed.** The services were killed with one part held. `psql` failed, and `mariadb` hung with some tables dropped. The dumps themselves were good.

**Cause.** The guide's dumps begin by dropping the database, which a prepared transaction blocks. Its test ended the load before it stopped the services.

**Fix.** The guide's recipe first rolls back the parts that the database holds. In MariaDB and MySQL the list is the whole server's, so it picks them by the start of their names. It has no cost.

**Test.** `TestTheGuidesBackupRestoresToBooksThatAgree` (`verify/docs`) runs it from the page with a handler's and a step's part held in each database, and checks that another database's part stays. The search's script has its own copy of the old recipe, and was not rerun.
