import "../referral.test.js";
