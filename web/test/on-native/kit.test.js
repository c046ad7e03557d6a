import "../kit.test.js";
