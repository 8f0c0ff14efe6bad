/** Executes administrative requests on the node that receives them. */
package io.orthant.server.placement.admin;
