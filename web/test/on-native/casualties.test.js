import "../casualties.test.js";
