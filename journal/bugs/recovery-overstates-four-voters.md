# `orthant recover` said `all kept` for a range that had lost writes

Found by an independent tester (a model), area `operator`.

n2 crashed as a move from n3 to n4 ended, with four voters in its log. n1 and n4 removed n3, acknowledged 1,000 users, and were lost. With n2 and n3, the plan said that nothing was lost.

**Cause.** Two of four voters intersect every majority of those four, but not of the next configuration, whose entry commits by its own majority.

**Fix.** Of four voters, three must remain. Two voters may still lose one, since a third enters only with both.

**Test.** `RecoveryPlannerTest.rangeWithFourVotersIsCompleteOnlyWithThreeOfThem`. The random histories of that class have a fixed configuration, so they could not show it.
