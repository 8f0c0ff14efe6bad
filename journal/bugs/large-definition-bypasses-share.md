# Counts of a large definition delayed all other clients

Found by an independent tester (a model), area `access`, on 0.4.0.

## How it showed

A group with the share 1 counted a definition of 800 KB on 256 connections. Another group's counts took a median of 5 s.

## Cause

The size of the body chose the thread. A short reference was thus expanded and parsed several times on a connection's thread, before any queue of its client.

## Fix

A trial expansion, which parses nothing and stops at 8 KiB, chooses the thread. Larger ones, and those with an unknown name, run as work of their client, on the workers that parse large bodies, and get 429 if they have waited for half of their timeout.
The first attempt used the workers of counts, which a parse holds without yielding, and ran expired requests too: the other group's p90 was 2.7 s, beside a build. It is now 16 and 19 ms in two runs, with maxima of 1.3 and 2.6 s.
Moving every expansion would have added a change of threads to each count with a definition.

## Cost

The trial took 0.5 to 1 µs for a definition of 3 tags, and 3 to 16 µs for 500, beside 2 to 3 and 134 to 175 µs for the expansion itself (three rounds on a busy machine). Queries without `@` or `{` are unaffected.

## Test

`DefinitionScenarioTest.onlyASmallExpansionRunsOnTheCallersThread`.
