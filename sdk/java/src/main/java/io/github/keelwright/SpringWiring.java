package io.github.keelwright;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import javax.sql.DataSource;
import org.springframework.beans.factory.DisposableBean;
import org.springframework.beans.factory.config.BeanFactoryPostProcessor;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.beans.factory.support.BeanDefinitionBuilder;
import org.springframework.beans.factory.support.BeanDefinitionRegistry;
import org.springframework.context.ApplicationContext;
import org.springframework.context.ApplicationContextAware;
import org.springframework.context.ApplicationListener;
import org.springframework.context.annotation.ImportBeanDefinitionRegistrar;
import org.springframework.context.event.ApplicationContextEvent;
import org.springframework.context.event.ContextClosedEvent;
import org.springframework.context.event.ContextRefreshedEvent;
import org.springframework.core.type.AnnotationMetadata;
import org.springframework.transaction.PlatformTransactionManager;

/** Does what {@link EnableKeelwright} describes. It spells out every method, since before Spring 5 none has a default. */
final class SpringWiring implements BeanFactoryPostProcessor, BeanPostProcessor, ApplicationContextAware,
    ApplicationListener<ApplicationContextEvent>, DisposableBean {
  private static final String NAME = SpringWiring.class.getName();

  /** The getters by which HikariCP, DBCP, Tomcat's pool and c3p0 give their size. */
  private static final List<String> SIZES = List.of("getMaximumPoolSize", "getMaxTotal", "getMaxActive", "getMaxPoolSize");

  private final String pool;
  private final List<SharedCache> allowed;
  private ApplicationContext context;
  private Keelwright keelwright;
  private long noticeMs;
  private Outside startUp; // the starting thread's place, unless it had one

  static final class Registrar implements ImportBeanDefinitionRegistrar {
    @Override
    public void registerBeanDefinitions(AnnotationMetadata annotated, BeanDefinitionRegistry registry) {
      if (registry.containsBeanDefinition(NAME)) {
        throw new IllegalStateException("@EnableKeelwright is on two classes: take it off " + annotated.getClassName() + ", or the other");
      }
      Map<String, Object> given = annotated.getAnnotationAttributes(EnableKeelwright.class.getName());
      registry.registerBeanDefinition(NAME, BeanDefinitionBuilder.genericBeanDefinition(SpringWiring.class)
          .addConstructorArgValue(given.get("pool")).addConstructorArgValue(given.get("allow")).getBeanDefinition());
    }
  }

  SpringWiring(String pool, SharedCache[] allowed) {
    this.pool = pool;
    this.allowed = List.of(allowed);
  }

  @Override
  public void setApplicationContext(ApplicationContext context) {
    this.context = context;
  }

  @Override
  public void postProcessBeanFactory(ConfigurableListableBeanFactory beans) {
    String socket = context.getEnvironment().getProperty("keelwright.agent", "");
    noticeMs = context.getEnvironment().getProperty("keelwright.notice-ms", Long.class, 0L);
    if (socket.isEmpty()) {
      throw new IllegalStateException("set KEELWRIGHT_AGENT, or the property keelwright.agent, to the --socket of `keelwright agent`");
    } else if (!pool.isEmpty() && !beans.containsBeanDefinition(pool)) { // or its statements would be outside every transaction
      throw new IllegalStateException("no bean is called \"" + pool + "\": give @EnableKeelwright the name of the service's pool, "
          + "or pool = \"\" in a program that is only a client");
    }
    keelwright = Keelwright.start(Path.of(socket));
    beans.registerSingleton("keelwright", keelwright);
    beans.registerDependentBean(pool, NAME); // so that the pool is still open while the last work is prepared
    if (Place.CURRENT.get() == null) {
      startUp = Outside.begin();
    }
  }

  @Override
  public Object postProcessBeforeInitialization(Object bean, String name) {
    return bean;
  }

  @Override
  public Object postProcessAfterInitialization(Object bean, String name) {
    if (bean instanceof DataSource source && name.equals(pool)) {
      return keelwright.lend(source, sizeOf(source), allowed::contains);
    } else if (bean instanceof PlatformTransactionManager plain && !(bean instanceof KeelwrightTransactionManager)) {
      return new KeelwrightTransactionManager(plain);
    }
    return bean;
  }

  private static int sizeOf(DataSource pool) {
    for (String getter : SIZES) {
      try {
        if (pool.getClass().getMethod(getter).invoke(pool) instanceof Integer size && size > 0) {
          return size;
        }
      } catch (ReflectiveOperationException e) {
        continue; // it is another kind of pool
      }
    }
    return Keelwright.USUAL_POOL;
  }

  @Override
  public void onApplicationEvent(ApplicationContextEvent event) {
    if (event.getApplicationContext() != context) { // a child's events come here too
      return;
    }
    if (event instanceof ContextRefreshedEvent) {
      endStartUp();
      if (!pool.isEmpty() && !(context.getBean(pool) instanceof DataSource && keelwright.agent.hasPool())) {
        throw new IllegalStateException("the bean \"" + pool + "\" could not be lent to Keelwright: it must be a DataSource, which no BeanPostProcessor needs");
      }
    } else if (event instanceof ContextClosedEvent) { // which comes before a web server is stopped
      keelwright.drain();
      try {
        Thread.sleep(noticeMs);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private void endStartUp() {
    if (startUp != null) {
      startUp.end();
    }
  }

  @Override
  public void destroy() {
    endStartUp(); // the start may have failed
    if (keelwright != null) {
      keelwright.close();
    }
  }
}
