package io.orthant.cli.command.admin;

import io.orthant.cli.command.support.ConnectionOptions;
import io.orthant.cli.command.support.Terminal;
import io.orthant.client.OrthantClient;
import java.io.IOException;
import java.time.ZoneId;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "time-zone", description = "Print the time zone of {today}, or set it.")
public final class TimeZoneCommand implements Callable<Integer> {
    @Parameters(arity = "0..1", paramLabel = "ZONE", description = "Such as UTC or Europe/Berlin.")
    private @Nullable ZoneId timeZone;

    @Mixin
    private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public Integer call() throws IOException {
        try (OrthantClient client = connection.connect()) {
            if (timeZone == null) {
                Terminal.openWriter()
                        .append(client.getTimeZone().timeZone())
                        .append('\n')
                        .flush();
            } else {
                client.setTimeZone(timeZone);
            }
        }
        return 0;
    }
}
