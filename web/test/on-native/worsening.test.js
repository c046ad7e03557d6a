import "../worsening.test.js";
