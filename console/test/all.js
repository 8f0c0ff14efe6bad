// One process runs all tests, so that they share the cluster of fixture.js.

import "./insertion.test.js";
import "./syntax.test.js";
import "./console.test.js";
import "./input.test.js";
import "./figures.test.js";
import "./definitions.test.js";
import "./reports.test.js";
import "./outcomes.test.js";
import "./session.test.js";
import "./sign-on.test.js";
import "./faults.test.js";
