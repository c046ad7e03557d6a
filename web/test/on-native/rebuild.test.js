import "../rebuild.test.js";
