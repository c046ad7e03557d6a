import "../roles.test.js";
