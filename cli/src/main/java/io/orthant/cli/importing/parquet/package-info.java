/** Converts Parquet files to CSV streams. */
package io.orthant.cli.importing.parquet;
