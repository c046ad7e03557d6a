import "../languages.test.js";
