import "../paperwork.test.js";
