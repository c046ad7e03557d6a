import "../due.test.js";
