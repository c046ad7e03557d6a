import "../orders.test.js";
