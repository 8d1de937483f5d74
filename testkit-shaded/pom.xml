<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.fencelog</groupId>
    <artifactId>fencelog-parent</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>fencelog-testkit-shaded</artifactId>
  <description>The embedded cluster, with its own copies of the libraries whose versions applications manage</description>

  <properties>
    <shaded.package>io.fencelog.testkit.shaded</shaded.package>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.fencelog</groupId>
      <artifactId>fencelog-testkit</artifactId>
      <version>${project.version}</version>
      <optional>true</optional>
    </dependency>
    <dependency>
      <groupId>io.fencelog</groupId>
      <artifactId>fencelog-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.fencelog</groupId>
      <artifactId>fencelog-ledger-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
    <dependency>
      <groupId>net.java.dev.jna</groupId>
      <artifactId>jna</artifactId>
    </dependency>
    <dependency>
      <groupId>org.bouncycastle</groupId>
      <artifactId>bcpkix-jdk18on</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <!-- Otherwise the next build would shade the shaded jar. -->
          <forceCreation>true</forceCreation>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-shade-plugin</artifactId>
        <configuration>
          <artifactSet>
            <includes combine.children="append">
              <include>io.fencelog:fencelog-testkit</include>
              <include>io.fencelog:fencelog-server</include>
              <include>io.fencelog:fencelog-core</include>
              <include>tools.jackson.core:*</include>
              <include>com.fasterxml.jackson.core:*</include>
              <include>io.prometheus:*</include>
              <include>org.snakeyaml:*</include>
              <include>commons-io:*</include>
            </includes>
          </artifactSet>
          <relocations combine.children="append">
            <relocation>
              <pattern>tools.jackson</pattern>
              <shadedPattern>${shaded.package}.jackson</shadedPattern>
            </relocation>
            <relocation>
              <pattern>com.fasterxml.jackson</pattern>
              <shadedPattern>${shaded.package}.jackson</shadedPattern>
            </relocation>
            <relocation>
              <pattern>io.prometheus</pattern>
              <shadedPattern>${shaded.package}.prometheus</shadedPattern>
            </relocation>
            <relocation>
              <pattern>org.snakeyaml</pattern>
              <shadedPattern>${shaded.package}.snakeyaml</shadedPattern>
            </relocation>
            <relocation>
              <pattern>org.apache.commons.io</pattern>
              <shadedPattern>${shaded.package}.commons</shadedPattern>
            </relocation>
          </relocations>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
