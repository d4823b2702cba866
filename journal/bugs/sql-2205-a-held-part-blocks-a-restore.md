# sql-2205. A dump cannot be loaded into a server that still holds a part

**Open.** Found by the attack on the last fixes of databases. It has no marked test.

**How it showed.** The services were killed with one part held. `psql` failed, and `mariadb` hung with some tables dropped. The dumps themselves were good.

**Cause.** The new recipe's dumps begin by dropping the database, which a prepared transaction blocks. Its test ends the load before it stops the services.

**Not yet tried.** The guide now says to load into a server that holds no part. No test runs that with a part held.
