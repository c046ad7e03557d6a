import "../locked.test.js";
