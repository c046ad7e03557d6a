import "../standby.test.js";
