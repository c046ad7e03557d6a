import "../details.test.js";
