package io.github.keelwright;

import java.util.List;
import java.util.stream.Stream;

/**
 * A mapper that may fill a cache which its sessions share, as soon as it has read a row or committed. Inside a Keelwright transaction
 * that cache would keep the values of one that then aborts, and a later one would write them back. The library cannot see the
 * mapper's settings, so it refuses its statements and commits. Turn the cache off, with any listener that runs after a commit,
 * and then allow the constant in the last argument of {@link Keelwright#lend}.
 */
public enum SharedCache {
  /** Hibernate's second-level cache. */
  HIBERNATE("org.hibernate."),
  /** EclipseLink's shared cache. */
  ECLIPSELINK("org.eclipse.persistence."),
  /** The cache of a namespace in MyBatis. */
  MYBATIS("org.apache.ibatis."),
  /**
   * The entities of Hibernate or EclipseLink, whose versions and snapshots keep what a lost try has flushed. So {@code run} does not
   * call a function again that has used one of those mappers. Allow this if every function loads or makes its own entities.
   */
  ENTITIES();

  /** Leaves room for the library's own frames, and for a few wrappers of the connection. */
  private static final int FRAMES = 48;

  private static final List<String> GENERATORS = List.of("org.hibernate.id.", "org.eclipse.persistence.sequencing.");

  /** These read back what the database has generated, for the inserts and updates of ordinary entities. */
  private static final List<String> NOT_GENERATORS = List.of("org.hibernate.id.insert.");

  private final List<String> packages;

  SharedCache(String... packages) {
    this.packages = List.of(packages);
  }

  /** Returns those of the mappers that are among this thread's nearest callers. */
  static List<SharedCache> ofCallers() {
    return StackWalker.getInstance().walk(frames -> frames.limit(FRAMES)
        .flatMap(frame -> Stream.of(values()).filter(cache -> isIn(cache.packages, frame))).distinct().toList());
  }

  /** Returns whether a mapper's generator of ids is among them. */
  static boolean generatorIsCalling() {
    return StackWalker.getInstance().walk(frames -> frames.limit(FRAMES)
        .anyMatch(frame -> isIn(GENERATORS, frame) && !isIn(NOT_GENERATORS, frame)));
  }

  private static boolean isIn(List<String> packages, StackWalker.StackFrame frame) {
    return packages.stream().anyMatch(frame.getClassName()::startsWith);
  }
}
