import "../doses.test.js";
