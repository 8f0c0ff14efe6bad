# A delayed frame of a dead voter undid its demotion

Found by the simulator, in a seed whose timing a planted bug had changed. No write was lost.

## How it showed

n3 is dead. n2 gets SIGTERM, has n3 demoted, exits and reboots. One range then has no leader until n3 returns, although the guarantees promise service once n2 is back.

## Cause

The leader promoted a demoted member once it was no longer both silent and reported absent. A frame that n3 had sent three seconds earlier arrived just after the exit of n2, which
the leader still took for live. It logged the promotion, which could not commit, and the election after the reboot needed all three voters.

## Fix

A demoted member stays so while any voter reports it absent. The reporter withdraws that when the member answers its stop notice, or by its restart. An earlier promotion had
no use, since it cannot commit without the reporter. `OrderlyStopScenarioTest.demotedVoterThatAnswersOnceAfterTheExitIsNotPromoted` fails without the fix.

## A second delayed frame

With another schedule, the same seed left six ranges waiting. n3 had been stopped in order, had restarted, and had then crashed. A frame of its first process arrived last, so n2 took that process
for the current one. That had announced its stop, and a node that is only restarting is not demoted. A peer's current process is now that of its highest log position.
`delayedFrameOfAStoppedProcessDoesNotHideAFurtherCrash` fails without that.
