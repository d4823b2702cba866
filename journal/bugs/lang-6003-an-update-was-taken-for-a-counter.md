# lang-6003. Hibernate's ordinary updates were taken for a counter of ids

**Fixed.** A reading of Hibernate's source found it.

**Cause.** The Java library refused any `UPDATE` that was prepared from under `org.hibernate.id`. Hibernate also prepares an entity's update in `org.hibernate.id.insert`, if the database generates one of its columns. No setting allowed that.

**Fix.** That package no longer counts. The generators that use a table are in `org.hibernate.id` and `org.hibernate.id.enhanced`, and are still refused.

**Test.** `anUpdateThatReadsGeneratedColumnsBackIsNotTakenForACounter`. It uses a stand-in in that package, since Debian has only Hibernate 3, which does not do this.
