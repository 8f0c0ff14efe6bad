<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.orthant</groupId>
    <artifactId>orthant-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>orthant-benchmarks</artifactId>

  <dependencies>
    <dependency>
      <groupId>io.orthant</groupId>
      <artifactId>orthant-bitmap</artifactId>
    </dependency>
    <dependency>
      <groupId>io.orthant</groupId>
      <artifactId>orthant-client</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
    <!-- Only the peer benchmark talks to Valkey, so the release does not contain its client. -->
    <dependency>
      <groupId>redis.clients</groupId>
      <artifactId>jedis</artifactId>
      <version>7.5.3</version>
      <optional>true</optional>
    </dependency>
  </dependencies>
</project>
