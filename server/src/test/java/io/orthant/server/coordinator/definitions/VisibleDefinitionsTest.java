package io.orthant.server.coordinator.definitions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.server.coordinator.read.context.ReadScope;
import io.orthant.server.replica.definitions.Catalog;
import io.orthant.server.replica.definitions.CatalogUpdate;
import io.orthant.server.replica.definitions.StoredDefinition;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** The tag ranges of these definitions are no longer valid. */
class VisibleDefinitionsTest {
    private final VisibleDefinitions visible = createVisibleDefinitions(Map.of(
            "shared:ended", "ANY(shared:{today} TO shared:2020-01-01)",
            "shared:two-fields", "ANY(shared:a1-b1 TO shared:a2-c2) OR @shared:ended",
            "shared:hidden", "ANY(secret:{today} TO secret:2020-01-01)"));

    @Test
    void visibilityDependsOnlyOnThePrefixes() {
        assertThat(visible.isVisible("shared:ended")).isTrue();
        assertThat(visible.isVisible("shared:two-fields")).isTrue();
        assertThat(visible.isVisible("shared:hidden")).isFalse();
    }

    @Test
    void errorsNameNoTagOfAHiddenDefinition() {
        for (String text : List.of("@shared:hidden", "@shared:hiddem")) {
            assertThatThrownBy(() -> visible.createExpander().expandExpression(text))
                    .hasMessageContaining("unknown definition")
                    .hasMessageNotContaining("secret");
        }
    }

    @Test
    void conditionCannotConfirmAGuessOfAHiddenDefinition() {
        DefinitionCondition condition = new DefinitionCondition("ANY(secret:{today} TO secret:2020-01-01)", null);

        assertThatThrownBy(() -> condition.checkDefinition("shared:hidden", visible))
                .hasMessageContaining("does not exist");
    }

    private static VisibleDefinitions createVisibleDefinitions(Map<String, String> expressionsByName) {
        NavigableMap<String, StoredDefinition> definitions = new TreeMap<>();
        expressionsByName.forEach((name, text) -> definitions.put(name, new StoredDefinition(text, "", "ana", 0)));
        Catalog catalog = Catalog.EMPTY.applyUpdate(new CatalogUpdate(1, true, "UTC", definitions, List.of()));
        return new VisibleDefinitions(catalog, new ReadScope(List.of("shared:"), 0), LocalDate.of(2027, 1, 1));
    }
}
