# A relay with little memory admitted one part per round trip

Found by the simulator: seed 401777 at commit 7db466d5 failed `LIVENESS`, the only failure of 9,500 seeds. No write was lost, and no answer was wrong.

## How it showed

Three nodes with heaps of 64 KiB had 12 ranges, relays, and latencies of up to 40 ms. Without any fault, a save and a drop were retried for over 100 s and never finished.

## Cause

An entry node admits one request of any size while its load is low. A relay applied that rule to each part, so it took the first of a frame and refused the rest. Staging took a round trip per range,
in turn with the other clients' operations, and outlasted every timeout of at most 3 s. A real heap holds thousands of parts, so it would take a request with more.

## Fix

A relay whose load is low admits all parts of a frame. It exceeds its budget by at most that frame, which is on its heap already. `RelayScenarioTest` fails without the fix.
The seed passes too, but that proves little, since the fix changes its timing from the start.
