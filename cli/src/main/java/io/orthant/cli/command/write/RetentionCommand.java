package io.orthant.cli.command.write;

import io.orthant.bitmap.expression.TagNames;
import io.orthant.cli.command.support.ConnectionOptions;
import io.orthant.cli.command.support.DurationConverter;
import io.orthant.cli.command.support.TableOutput;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.RetentionResponse;
import io.orthant.client.api.RetentionRule;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

@Command(name = "retention", description = "Set, delete or list the rules that drop idle tags.")
public final class RetentionCommand {
    /** Other options read a bare number as seconds, and {@code m} as minutes. A user who means days or months would lose the tags. */
    static final class MaxIdleConverter implements ITypeConverter<Duration> {
        @Override
        public Duration convert(String text) {
            if (text.matches("[0-9]+")) {
                throw new TypeConversionException(
                        "'" + text + "' needs a unit, such as " + text + "d or " + text + "s");
            }
            if (text.matches("[0-9]+[mM]")) {
                throw new TypeConversionException("'" + text + "' can mean months or minutes; write days, such as 180d"
                        + " for six months, or minutes, such as 6min");
            }
            try {
                return DurationConverter.parseDuration(text.replaceFirst("(?<=[0-9])min$", "m"));
            } catch (TypeConversionException e) {
                throw new TypeConversionException("'" + text + "' is not a duration such as 90d, 12h, 30min or 10s;"
                        + " write months and years as days");
            }
        }
    }

    @Command(
            name = "set",
            description = "Drop each tag of a prefix once it has had no add, save, replace or restore for MAX_IDLE.")
    void setRule(
            @Parameters(paramLabel = "PREFIX") String prefix,
            @Parameters(
                            paramLabel = "MAX_IDLE",
                            description = "A duration with its unit, such as 90d, 12h or 30min.",
                            converter = MaxIdleConverter.class)
                    Duration maxIdle,
            @Mixin ConnectionOptions connection) {

        try (OrthantClient client = connection.connect()) {
            client.getAdmin().setRetention(prefix, maxIdle);
        }
    }

    @Command(name = "delete", description = "Delete the rule of a prefix.")
    void deleteRule(@Parameters(paramLabel = "PREFIX") String prefix, @Mixin ConnectionOptions connection) {
        try (OrthantClient client = connection.connect()) {
            // After a mistyped prefix, the rule would go on dropping tags.
            if (client.getAdmin().listRetentionRules().stream()
                    .noneMatch(rule -> rule.prefix().equals(TagNames.normalizePrefix(prefix)))) {
                throw new IllegalArgumentException("no retention rule has the prefix " + TagNames.describe(prefix)
                        + "; see: orthant retention list");
            }
            client.getAdmin().deleteRetention(prefix);
        }
    }

    @Command(name = "list", description = "List the rules.")
    void listRules(@Mixin TableOutput output, @Mixin ConnectionOptions connection) throws IOException {
        try (OrthantClient client = connection.connect()) {
            List<RetentionRule> rules = client.getAdmin().listRetentionRules();
            output.print(
                    new RetentionResponse(rules),
                    List.of("prefix", "max_idle_seconds"),
                    rules.stream()
                            .map(rule -> List.of(rule.prefix(), Long.toString(rule.maxIdleSeconds())))
                            .toList());
        }
    }
}
