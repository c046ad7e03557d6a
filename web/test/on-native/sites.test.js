import "../sites.test.js";
