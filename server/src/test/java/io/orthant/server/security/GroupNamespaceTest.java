package io.orthant.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.client.api.Group;
import io.orthant.client.api.Json;
import io.orthant.server.ExpectedToFail;
import io.orthant.server.coordinator.write.protocol.TagScope;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GroupNamespaceTest {
    private static final List<String> TOKEN_GROUPS = List.of("other", "shop");
    private static final Group UNLIMITED = createGroup("shop", "write");
    private static final Group LIMITED = createGroup("shop", "write", "shop/");
    private static final Group READER = createGroup("other", "count");

    private final Map<String, String> metadata = new HashMap<>();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tokenKeepsItsNamespaceThroughEveryChangeOfItsGroups(boolean isFromRelease040) {
        for (Group first : List.of(UNLIMITED, LIMITED, createGroup("shop", "admin"))) {
            for (Group second : listVariants("other")) {
                for (Group firstChange : listVariants("other")) {
                    metadata.clear();
                    storeGroups(isFromRelease040, first, second);
                    String expected = getTokenNamespace();
                    putGroup(firstChange);
                    for (String name : TOKEN_GROUPS) {
                        for (Group next : listVariants(name)) {
                            putGroup(next);
                            assertThat(getTokenNamespace()).as("%s", metadata).isEqualTo(expected);
                        }
                        metadata.remove(GroupTable.KEY_PREFIX + name);
                        assertThat(getTokenNamespace()).as("%s", metadata).isEqualTo(expected);
                    }
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void providerUserKeepsItsNamespaceWhenItGetsAnotherGroup(boolean isFromRelease040) {
        for (Group first : List.of(UNLIMITED, LIMITED)) {
            metadata.clear();
            storeGroups(isFromRelease040, first);
            String expected = getProviderNamespace();
            for (Group next : List.of(READER, createGroup("other", "write", "a/"), createGroup("a", "write", "a/"))) {
                putGroup(next);
                assertThat(getProviderNamespace()).as("%s", metadata).isEqualTo(expected);
            }
        }
    }

    @Test
    @ExpectedToFail(reason = "a provider's user has no stored namespace of its own", message = "namespace of the user")
    void providerUserKeepsItsNamespaceWhenItGetsAGroupWithoutAPrefix() {
        putGroup(LIMITED);
        String expected = getProviderNamespace();

        putGroup(createGroup("third", "write"));

        assertThat(getProviderNamespace()).as("namespace of the user").isEqualTo(expected);
    }

    @Test
    void groupsOfRelease040KeepTheirNamespaceAlsoInARestoreOfItsBackup() {
        for (Group writer : List.of(UNLIMITED, LIMITED)) {
            String expected = new TagScope(writer.equals(LIMITED) ? "\nother\nshop" : null, true).getNamespace();
            metadata.clear();
            storeGroups(true, writer, READER);
            putGroup(writer);
            assertThat(List.of(getTokenNamespace(), getProviderNamespace())).containsOnly(expected);

            metadata.clear();
            metadata.put(GroupNamespaces.METADATA_KEY, GroupNamespaces.UNKNOWN.encodeValue());
            storeGroups(false, writer, READER);
            assertThat(List.of(getTokenNamespace(), getProviderNamespace())).containsOnly(expected);
        }
    }

    @Test
    void deletedGroupsDoNotEvictExistingOnesOrExceedTheSizeOfAnEntry() {
        IntStream.range(0, 248).forEach(index -> storeGroups(true, createGroup("legacy" + index, "count")));
        storeGroups(false, LIMITED, UNLIMITED);
        String expected = getTokenNamespace();
        metadata.keySet().removeIf(key -> key.contains("legacy"));

        for (int index = 0; index < 1000; index++) {
            putGroup(createGroup("deleted" + index, "write", "a/"));
            metadata.remove(GroupTable.KEY_PREFIX + "deleted" + index);
        }

        assertThat(getTokenNamespace()).isNotEmpty().isEqualTo(expected);
        assertThat(metadata.get(GroupNamespaces.METADATA_KEY)).hasSizeLessThan(16_000);
    }

    @Test
    void firstPrefixIsRefusedDuringAnUpgrade() {
        storeGroups(true, UNLIMITED);

        assertThatThrownBy(() -> new GroupTable(metadata).checkChangeDuringUpgrade(LIMITED))
                .hasMessageContaining("finish the upgrade");
    }

    private static List<Group> listVariants(String name) {
        return List.of(
                createGroup(name, "write"),
                createGroup(name, "write", name + "/"),
                createGroup(name, "count"),
                createGroup(name, "admin"));
    }

    private static Group createGroup(String name, String role, String... writePrefixes) {
        return new Group(name, List.of(role), List.of(), List.of(writePrefixes), false, null, null, List.of("all"));
    }

    /** No token exists yet. */
    private void storeGroups(boolean isFromRelease040, Group... groups) {
        for (Group group : groups) {
            if (!isFromRelease040) {
                storeNamespaces(group, List.of());
            }
            metadata.put(
                    GroupTable.KEY_PREFIX + group.name(),
                    Json.MAPPER.valueToTree(group).toString());
        }
    }

    private void putGroup(Group group) {
        storeNamespaces(group, List.of(createMember(TOKEN_GROUPS, true)));
        storeGroups(true, group);
    }

    private void storeNamespaces(Group group, List<Principal> holders) {
        metadata.put(
                GroupNamespaces.METADATA_KEY,
                new GroupTable(metadata).planNamespaces(group, holders).encodeValue());
    }

    private String getTokenNamespace() {
        return createMember(TOKEN_GROUPS, true).toWriteScope().getNamespace();
    }

    private String getProviderNamespace() {
        return createMember(new GroupTable(metadata).listGroupNames(Set.of("all")), false)
                .toWriteScope()
                .getNamespace();
    }

    private Principal createMember(List<String> groups, boolean hasFixedGroups) {
        return new GroupTable(metadata)
                .applyGroups(
                        new Principal("member", List.of(), null, null, true, groups, null, null, List.of()),
                        hasFixedGroups);
    }
}
