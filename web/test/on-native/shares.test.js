import "../shares.test.js";
