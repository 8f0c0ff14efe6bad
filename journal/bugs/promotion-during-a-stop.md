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

## A delayed acknowledgement

Seed 1014666 at commit b922f599 showed a third way. A slow node acknowledged a stop notice after its sender had restarted. The new process kept that as an answer, and at its own stop, beside that node
now dead, demoted nobody. A process now ignores acknowledgements before its own stop. `acknowledgementOfAnEarlierStopIsNoAnswerToTheNext` fails without that.

One that is late enough to arrive during the next stop still counts, which needs two stops of a node within one message's delay. The [run ID in the acknowledgement](acknowledgement-during-the-next-stop.md) has closed that.
