<!-- Has Maven take everything from Debian's packages, and nothing from the network. -->
<settings>
  <offline>true</offline>
  <localRepository>${user.dir}/target/repository</localRepository>
  <mirrors>
    <mirror>
      <id>debian</id>
      <mirrorOf>*</mirrorOf>
      <url>file:///usr/share/maven-repo</url>
    </mirror>
  </mirrors>
  <activeProfiles>
    <activeProfile>debian</activeProfile>
  </activeProfiles>
</settings>
