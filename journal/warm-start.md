# Warm start

## Problem

A new process interprets its code, and compiles it on the cores that counts need. A rolling restart took the count p99 from 30 ms to 1.2 s, and
small machines needed a ramp of minutes. The benchmark hid this, since its warm-up rehearsed bursts and exports. The evaluator's and the HTTP server's
warm-ups ran beside the first requests. The latter used stub handlers, and neither reached the coordinators, the log, the transport or TLS.

## Options

| Option | Result |
|---|---|
| JDK 25's AOT cache with method profiles | One probe, with and without the incubator vector module, did not show whether the profiles are used. Not pursued: the cache holds no compiled code, and needs a training cluster per build and JDK |
| Three temporary nodes inside the process, driven through the Java client for 8 s before the real node listens | Chosen. It replaces the HTTP warm-up. No gate is needed, since a node that does not listen gets no work |

The price is that every restart takes 8 s longer. Tests set `ORTHANT_WARM_UP=0`.

## Limits

- In one run each, without TLS, the 8 s held 9,330 operations with `-XX:ActiveProcessorCount=4` on 32 cores, but only **352** when pinned to two CPUs.
  That loads the classes, and is too few calls for the optimizing compiler.
- On two CPUs, founding and loading the temporary cluster take 4 of the 8 s, and even 30 s hold only 4,160 operations. The optimizing compiler alone needs over
  15 CPU seconds, so no ordering makes two cores warm within 15 s. The evaluator's warm-up then continues beside the first requests.
- Three nodes never act as roots, aggregators or relays. Backups and string IDs are not exercised either.
- The native heaps of the temporary nodes stay allocated.
