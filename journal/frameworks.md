# TypeORM's shared DataSource, and Spring in one annotation

**Problem.** A new user had to set a private field of TypeORM's, or initialize a `DataSource` for each request. A Spring application had to lend its pool, wrap its managers and put its start-up outside by hand, and Hibernate had been tried only through stand-ins.

**TypeORM.** `managerFor` makes a view of the shared `DataSource` whose driver has `tx.db` as its pool. TypeORM then takes and releases clients as it always does.

| option | why not |
| --- | --- |
| Route the shared manager by the ambient context. | [A context may refuse a statement, and never route one](node-boundary.md). |
| One query runner for each handler. | It must be released before the handler returns, and its statements could not run beside an open transaction. |
| A `DataSource` for each request. | It builds all the metadata again, and queries the server's version. |

The view relies on fields that TypeORM does not document, so the tests run against both 0.3.31 and 1.1.4. If those fields changed, statements would reach the shared pool, which refuses them.

**Spring.** `@EnableKeelwright` uses only interfaces that Spring has had since version 3, because 4.3 is the latest that Debian packages.

| option | why not |
| --- | --- |
| Auto-configuration by Spring Boot. | It could not be tested here, and would wrap the pool of each program that already does that by hand. |
| Wrap every `DataSource`. | A transaction has one pool at a service. A name that is missing stops the start instead, since that pool would be outside every transaction. |
| Read Hibernate's settings, in place of `allow`. | Their names and defaults differ between versions, and only one could be tried. |
| Install the filter too. | The servlet API of Spring 4.3 is `javax`, and the filter's is `jakarta`. It takes one bean. |

`HibernateTest` runs Spring's JPA support over the real Hibernate 3.6, with an identity, a version and a generated column. Debian's Spring cannot load a `@Configuration` class under Java 17, so the test declares the beans of `@EnableTransactionManagement` itself.
