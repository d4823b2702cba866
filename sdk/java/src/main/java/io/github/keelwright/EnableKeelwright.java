package io.github.keelwright;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.springframework.context.annotation.Import;

/**
 * Sets Keelwright up in a Spring application. Put it on one configuration class.
 *
 * <p>It makes a {@link Keelwright} bean, lends it the pool, and wraps every transaction manager. So inject those two as
 * {@code DataSource} and {@code PlatformTransactionManager}. The thread that starts the context is outside any transaction
 * until that has started, so migrations and Hibernate's own checks need no {@link Scope#outside}.
 *
 * <p>The property {@code keelwright.agent}, or the variable {@code KEELWRIGHT_AGENT}, has the agent's socket. As the context
 * closes the replica drains, and then waits for as many milliseconds as {@code keelwright.notice-ms} gives its load balancer.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
@Import(SpringWiring.Registrar.class)
public @interface EnableKeelwright {
  /** Names the bean that is the pool of the service's database. It is empty in a program that is only a client. */
  String pool() default "dataSource";

  /** Says which of a mapper's caches the application does without. Each constant says what that promises. */
  SharedCache[] allow() default {};
}
