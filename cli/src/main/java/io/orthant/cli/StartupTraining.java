package io.orthant.cli;

import com.sun.net.httpserver.HttpServer;
import dev.hardwood.OutputFile;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.schema.FileSchema;
import dev.hardwood.writer.Compression;
import dev.hardwood.writer.ParquetFileWriter;
import dev.hardwood.writer.RowWriter;
import dev.hardwood.writer.WriterConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Runs common commands against a stub on loopback, so that {@code bin/orthant} can record their classes in the JVM's
 * ahead-of-time cache. See journal/command-start-up.md.
 */
public final class StartupTraining {
    /** Has the fields of every response that the commands below read. */
    private static final byte[] RESPONSE = """
            {"count": 1, "update_count": 1, "tags": [{"tag": "a", "count": 1}], "user_ids": [1], "parts": [],
             "nodes": [], "ranges": []}""".getBytes(StandardCharsets.UTF_8);

    private StartupTraining() {}

    public static void main(String[] arguments) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                exchange.getRequestBody().readAllBytes();
                exchange.sendResponseHeaders(200, RESPONSE.length);
                exchange.getResponseBody().write(RESPONSE);
            }
        });
        server.start();
        String url = "http://127.0.0.1:" + server.getAddress().getPort();
        for (String command : List.of(
                "count a",
                "breakdown a",
                "tags --format table",
                "users a",
                "export a",
                "ranges",
                "save a b",
                "import /dev/null")) {
            Main.execute((command + " --url " + url).split(" ", -1));
        }
        importParquet(Compression.snappy(), url);
        importParquet(Compression.zstd(), url);
        System.exit(Main.execute("--help"));
    }

    private static void importParquet(Compression compression, String url) throws IOException {
        FileSchema schema = FileSchema.builder("pairs")
                .primitive("user_id", PhysicalType.INT64, RepetitionType.OPTIONAL)
                .primitive("tag", new LogicalType.StringType(), RepetitionType.OPTIONAL)
                .build();
        Path file = Files.createTempFile("orthant-training", ".parquet");
        try {
            try (ParquetFileWriter writer = ParquetFileWriter.create(
                    OutputFile.of(file),
                    schema,
                    WriterConfig.builder().compression(compression).build())) {
                RowWriter rows = writer.rowWriter();
                for (long userId : LongStream.range(0, 20_000).toArray()) {
                    rows.writeRow(row -> row.setLong("user_id", userId).setString("tag", "tag:" + userId % 10));
                }
            }
            Main.execute("import", file.toString(), "--url", url);
        } finally {
            Files.delete(file);
        }
    }
}
