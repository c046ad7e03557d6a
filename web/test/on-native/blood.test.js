import "../blood.test.js";
