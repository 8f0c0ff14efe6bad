# The baseline

Commit `abaad9f`, tagged `baseline`, is the first that did the main job from start to finish with every answer checked. Later
versions are measured against it.

Its first run of the `local` profile: 3.4 billion pairs loaded in 87 s into 70 ranges (19 GB with three replicas); 25,410
answers and 60,000 final tag sizes checked, none wrong. It saturated at 455 counts/s with an update p99 of 397 ms and garbage
collection pauses of 100 to 200 ms, on a machine that was also running builds (load average 49), so those three figures are
only indicative.
