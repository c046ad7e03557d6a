import "../afterfire.test.js";
