package io.orthant.cli.command.admin;

import io.orthant.server.security.SecurityDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "certificates",
        description = {
            "Create a cluster's certificate authority, an admin token, and a directory for each host.",
            "On an existing directory, it adds hosts or renews their certificates."
        })
public final class CertificatesCommand implements Callable<Integer> {
    @Option(names = "--dir", required = true, paramLabel = "DIR", description = "Output directory. Keep it private.")
    private Path directory = Path.of("");

    @Option(
            names = "--shared-name",
            paramLabel = "NAME",
            description = "A further name in every certificate, such as that of a load balancer.")
    private List<String> sharedNames = new ArrayList<>();

    @Parameters(
            arity = "1..*",
            split = ",",
            paramLabel = "HOST",
            description = "The DNS name or IP address by which clients reach a machine.")
    private List<String> hosts = List.of();

    @Override
    public Integer call() throws IOException {
        SecurityDirectory.create(directory, hosts, sharedNames);
        System.out.println("Copy each host's directory to that host, and pass it to `orthant server --security-dir`:");
        hosts.forEach(host -> System.out.println("  " + directory.resolve(host)));
        System.out.println("Clients trust " + directory.resolve(SecurityDirectory.CA_CERTIFICATE) + " (--ca-file).");
        System.out.println(
                "The first admin token is in " + directory.resolve(SecurityDirectory.ADMIN_TOKEN) + " (--token-file).");
        return 0;
    }
}
