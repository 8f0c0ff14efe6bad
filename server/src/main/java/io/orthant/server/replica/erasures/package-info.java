/** What a range keeps so that erasures survive a restore: those that the backup location lacks, and the fences of a replay. */
package io.orthant.server.replica.erasures;
