package io.orthant.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.client.api.Group;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GroupNamespaceTest {
    private static final GroupTable EMPTY = new GroupTable(Map.of());
    private static final Group UNLIMITED = createGroup("write");
    private static final Group LIMITED = createGroup("write", "shop/");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void namespaceSurvivesEveryChangeOfRights(boolean isFromRelease040) {
        List<Group> groups = List.of(UNLIMITED, LIMITED, createGroup("count"), createGroup("admin"));
        for (Group first : groups) {
            GroupTable table = putGroup(EMPTY, first, !isFromRelease040);
            String expected = getNamespace(table);
            for (Group next : groups) {
                table = putGroup(table, next, true);
                assertThat(getNamespace(table)).as("%s, then %s", first, next).isEqualTo(expected);
            }
        }
    }

    @Test
    void onlyUnlimitedGroupsOfRelease040ShareTheNamespace() {
        assertThat(getNamespace(putGroup(EMPTY, UNLIMITED, false))).isEmpty();
        assertThat(getNamespace(putGroup(EMPTY, UNLIMITED, true)))
                .isNotEmpty()
                .isEqualTo(getNamespace(putGroup(EMPTY, LIMITED, false)));
    }

    @Test
    void firstPrefixIsRefusedDuringAnUpgrade() {
        assertThatThrownBy(() -> putGroup(putGroup(EMPTY, UNLIMITED, false), LIMITED, false))
                .hasMessageContaining("finish the upgrade");
    }

    private static Group createGroup(String role, String... writePrefixes) {
        return new Group("shop", List.of(role), List.of(), List.of(writePrefixes), false, null, null, List.of());
    }

    private static GroupTable putGroup(GroupTable table, Group group, boolean canStoreNamespace) {
        return new GroupTable(
                Map.of(GroupTable.KEY_PREFIX + group.name(), table.encodeGroup(group, canStoreNamespace)));
    }

    private static String getNamespace(GroupTable table) {
        return table.applyGroups(
                        new Principal("member", List.of(), null, null, true, List.of("shop"), null, null, false))
                .toWriteScope()
                .getNamespace();
    }
}
