import "../stays.test.js";
