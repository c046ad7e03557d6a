import "../identity.test.js";
