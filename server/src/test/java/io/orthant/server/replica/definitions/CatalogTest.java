package io.orthant.server.replica.definitions;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class CatalogTest {
    @Test
    void separatelyDecodedVersionsShareTheirDefinitions() {
        Catalog first = Catalog.decode(encodeCatalog(1, "a"));
        Catalog second = Catalog.decode(encodeCatalog(2, "b"));

        assertThat(second.getDefinitions().get("edited").expression()).isEqualTo("b");
        for (String name : List.of("d0", "d1999", "d999")) {
            assertThat(second.getDefinitions().get(name))
                    .isSameAs(first.getDefinitions().get(name));
        }
    }

    @Test
    void randomUpdatesMatchAMapAndItsDecodedCopy() {
        Random random = new Random(1);
        NavigableMap<String, StoredDefinition> expected = new TreeMap<>();
        Catalog catalog = Catalog.EMPTY;
        for (long version = 1; version <= 600; version++) {
            NavigableMap<String, StoredDefinition> definitions = new TreeMap<>();
            List<String> deletedNames = new ArrayList<>();
            for (int count = random.nextInt(3); count > 0; count--) {
                String name = "d" + random.nextInt(50);
                if (random.nextInt(3) == 0) {
                    deletedNames.add(name);
                } else {
                    definitions.put(name, new StoredDefinition("x".repeat(random.nextInt(20_000)), "", "", version));
                }
            }
            expected.putAll(definitions);
            deletedNames.forEach(expected::remove);

            catalog = catalog.applyUpdate(new CatalogUpdate(version, false, "UTC", definitions, deletedNames));

            Map<String, StoredDefinition> actual = catalog.getDefinitions();
            assertThat(List.copyOf(actual.entrySet())).isEqualTo(List.copyOf(expected.entrySet()));
            for (int index = 0; index < 50; index++) {
                assertThat(actual.get("d" + index)).isEqualTo(expected.get("d" + index));
            }
            assertThat(Catalog.decode(catalog.encode())).isSameAs(catalog);
            assertThat(catalog.hashCode())
                    .as("the digest of release 0.4.0")
                    .isEqualTo(Objects.hash(version, "UTC", expected));
        }
    }

    private static String encodeCatalog(long version, String editedExpression) {
        NavigableMap<String, StoredDefinition> definitions = new TreeMap<>();
        for (int index = 0; index < 2000; index++) {
            definitions.put("d" + index, new StoredDefinition("tag" + index, "", "ana", index));
        }
        definitions.put("edited", new StoredDefinition(editedExpression, "", "ana", version));
        return new CatalogUpdate(version, true, "UTC", definitions, List.of()).encode();
    }
}
