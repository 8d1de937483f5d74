<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.fencelog</groupId>
    <artifactId>fencelog-parent</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>fencelog-api</artifactId>
  <description>Public types and the StateMachine interface</description>
</project>
