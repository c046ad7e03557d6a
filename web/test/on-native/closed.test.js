import "../closed.test.js";
