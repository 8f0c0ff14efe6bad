// One process runs all tests, so that they share the cluster of fixture.js.

import "./insertion.test.js";
import "./console.test.js";
import "./faults.test.js";
