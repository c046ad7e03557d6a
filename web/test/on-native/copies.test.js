import "../copies.test.js";
