import "../care.test.js";
