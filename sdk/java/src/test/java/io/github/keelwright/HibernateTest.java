package io.github.keelwright;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import javax.persistence.Column;
import javax.persistence.Entity;
import javax.persistence.EntityManager;
import javax.persistence.EntityManagerFactory;
import javax.persistence.GeneratedValue;
import javax.persistence.GenerationType;
import javax.persistence.Id;
import javax.persistence.PersistenceContext;
import javax.persistence.Table;
import javax.persistence.Version;
import javax.sql.DataSource;
import org.hibernate.annotations.Generated;
import org.hibernate.annotations.GenerationTime;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.springframework.aop.framework.autoproxy.DefaultAdvisorAutoProxyCreator;
import org.springframework.context.annotation.AnnotationConfigApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.core.NestedExceptionUtils;
import org.springframework.core.env.MapPropertySource;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.orm.jpa.JpaTransactionManager;
import org.springframework.orm.jpa.LocalContainerEntityManagerFactoryBean;
import org.springframework.orm.jpa.vendor.HibernateJpaVendorAdapter;
import org.springframework.transaction.PlatformTransactionManager;
import org.springframework.transaction.annotation.AnnotationTransactionAttributeSource;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.transaction.interceptor.TransactionAttributeSourceAdvisor;
import org.springframework.transaction.interceptor.TransactionInterceptor;

/** A Spring application with JPA and the real Hibernate, whose only mention of Keelwright is the README's annotation. */
class HibernateTest {
  @Entity(name = "Invoice")
  @Table(name = "invoices")
  public static class Invoice {
    @Id @GeneratedValue(strategy = GenerationType.IDENTITY) Long id;
    String ref;
    int amount;
    @Generated(GenerationTime.ALWAYS) @Column(insertable = false, updatable = false) int doubled;
    @Version int version;
  }

  public interface Invoices {
    /** Adds one to an invoice, and returns what the database has generated from that. */
    @Transactional
    int charge(String ref);

    @Transactional(readOnly = true)
    int count();
  }

  static final class JpaInvoices implements Invoices {
    @PersistenceContext EntityManager entities;

    @Override
    public int charge(String ref) {
      Invoice invoice = entities.createQuery("FROM Invoice WHERE ref = :ref", Invoice.class).setParameter("ref", ref)
          .getResultList().stream().findFirst().orElseGet(Invoice::new);
      invoice.ref = ref;
      invoice.amount++;
      entities.persist(invoice);
      entities.flush();
      return invoice.doubled;
    }

    @Override
    public int count() {
      return entities.createQuery("FROM Invoice", Invoice.class).getResultList().size();
    }
  }

  /** The first three beans are those of EnableTransactionManagement, which Debian's Spring cannot load under Java 17. */
  static class Billing {
    @Bean
    static DefaultAdvisorAutoProxyCreator proxies() {
      return new DefaultAdvisorAutoProxyCreator();
    }

    @Bean
    TransactionInterceptor interceptor() {
      var interceptor = new TransactionInterceptor();
      interceptor.setTransactionAttributeSource(new AnnotationTransactionAttributeSource());
      return interceptor;
    }

    @Bean
    TransactionAttributeSourceAdvisor advisor(TransactionInterceptor interceptor) {
      return new TransactionAttributeSourceAdvisor(interceptor);
    }

    @Bean(destroyMethod = "close")
    DataSource dataSource() {
      return Cluster.pool("billing");
    }

    @Bean
    LocalContainerEntityManagerFactoryBean entityManagerFactory(DataSource database) {
      new JdbcTemplate(database).execute("CREATE TABLE IF NOT EXISTS invoices (id bigserial PRIMARY KEY, ref text, " // as a migration would
          + "amount int, doubled int GENERATED ALWAYS AS (2 * amount) STORED, version int)");
      var factory = new LocalContainerEntityManagerFactoryBean();
      factory.setDataSource(database);
      factory.setJpaVendorAdapter(new HibernateJpaVendorAdapter());
      factory.setPackagesToScan();
      factory.setPersistenceUnitPostProcessors(unit -> unit.addManagedClassName(Invoice.class.getName()));
      factory.setJpaPropertyMap(Map.of("hibernate.cache.use_second_level_cache", "false", "hibernate.dialect", "org.hibernate.dialect.PostgreSQLDialect"));
      return factory;
    }

    @Bean
    PlatformTransactionManager transactionManager(EntityManagerFactory factory) {
      return new JpaTransactionManager(factory);
    }

    @Bean
    Invoices invoices() {
      return new JpaInvoices();
    }
  }

  @EnableKeelwright(allow = {SharedCache.HIBERNATE, SharedCache.ENTITIES})
  static class Enabled {}

  @EnableKeelwright
  static class WithNoPromise {}

  @EnableKeelwright(pool = "datasource")
  static class Misspelt {}

  private static final Options APPLIED = new Options().withReadYourWrites();

  private static AnnotationConfigApplicationContext application;
  private static Keelwright desk;

  private static AnnotationConfigApplicationContext start(Class<?> enabling) {
    var context = new AnnotationConfigApplicationContext();
    context.getEnvironment().getPropertySources().addFirst(new MapPropertySource("test", Map.of("keelwright.agent", Cluster.socket("billing").toString())));
    context.register(enabling, Billing.class);
    context.refresh();
    return context;
  }

  @BeforeAll
  static void wire() throws Exception {
    application = start(Enabled.class);
    desk = Cluster.connect("desk");
  }

  @AfterAll
  static void close() {
    desk.close();
    application.close();
  }

  private static List<Integer> stored(String ref) {
    return new JdbcTemplate(Cluster.database("billing")).queryForList("SELECT doubled FROM invoices WHERE ref = ?", Integer.class, ref);
  }

  @Test
  void joinedCallsCommitTogetherOrNotAtAllBesideOrdinaryRequests() throws Exception {
    Invoices invoices = application.getBean(Invoices.class);
    var server = new WebServer(application.getBean(Keelwright.class), Cluster.DIR, 0,
        (request, response) -> response.getWriter().print((int) Scope.join(() -> invoices.charge(request.getQueryString()))));
    var billing = new KeelwrightHttpClient("billing", HttpClient.newHttpClient());
    var charge = HttpRequest.newBuilder(server.uri("/?a")).build();
    assertEquals("2", Scope.outside(() -> billing.send(charge, BodyHandlers.ofString()).body()));
    TransactionFunction twice = t -> {
      assertEquals("4", billing.send(charge, BodyHandlers.ofString()).body());
      assertEquals("6", billing.send(charge, BodyHandlers.ofString()).body());
    };

    var aborted = assertThrows(AbortedException.class, () -> desk.run(t -> {
      twice.run(t);
      throw new DeclineException("changed its mind");
    }));
    assertEquals("changed its mind", aborted.reason());
    assertEquals(List.of(2), stored("a"));
    desk.run(APPLIED, twice);
    assertEquals(List.of(6), stored("a"));
    server.stop();
  }

  @Test
  void aTryThatIsMadeAgainSavesItsEntitiesOnce() {
    Invoices invoices = application.getBean(Invoices.class);
    var tries = new AtomicInteger();
    application.getBean(Keelwright.class).run(APPLIED, t -> {
      int before = invoices.count();
      assertEquals(List.of(2, 4, before + 1), List.of(invoices.charge("b"), invoices.charge("b"), invoices.count()));
      if (tries.incrementAndGet() == 1) {
        throw new ConflictException("lost a race");
      }
    });
    assertEquals(2, tries.get());
    assertEquals(List.of(4), stored("b"));
  }

  @Test
  void hibernateIsRefusedUntilItsCacheIsSaidToBeOff() {
    try (var careless = start(WithNoPromise.class)) {
      var aborted = assertThrows(AbortedException.class, () -> careless.getBean(Keelwright.class).run(t -> careless.getBean(Invoices.class).charge("c")));
      String why = NestedExceptionUtils.getRootCause(aborted).getMessage();
      assertTrue(why.contains("@EnableKeelwright(allow = SharedCache.HIBERNATE)"), why);
      assertEquals(List.of(), stored("c"));
    }
  }

  @Test
  void aPoolThatIsMisspeltStopsTheStartAndNoThreadIsLeftOutside() {
    assertTrue(assertThrows(IllegalStateException.class, () -> start(Misspelt.class)).getMessage().contains("no bean is called \"datasource\""));
    assertNull(Place.CURRENT.get());
  }

  @Test
  void anApplicationThatClosesFinishesItsOpenWorkFirst() throws Exception {
    var stopping = start(Enabled.class);
    Keelwright billing = stopping.getBean(Keelwright.class);
    Invoices invoices = stopping.getBean(Invoices.class);
    billing.serve("billing", request -> new byte[] {(byte) invoices.charge("d")});
    desk.run(APPLIED, t -> t.step("billing", "")); // which warms Hibernate up
    var closed = new CompletableFuture<Void>();
    desk.run(t -> {
      assertTrue(billing.isReady(), "the first try was lost");
      t.step("billing", "");
      closed.completeAsync(() -> {
        stopping.close();
        return null;
      });
      Cluster.eventually("it is draining", () -> !billing.isReady());
      t.step("billing", "");
      assertFalse(closed.isDone());
    });
    closed.join();
    Cluster.eventually("both steps are applied", () -> stored("d").equals(List.of(6)));
  }
}
