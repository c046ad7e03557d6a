import "../lists.test.js";
