// The secret that the native engine wants with each request. It comes in the first address that is opened, and is then
// kept in storage that only this port's pages can read.

const key = "lifeboat-secret";
const given = new URLSearchParams(location.search).get("secret");
if (given) {
  localStorage.setItem(key, given);
  history.replaceState(null, "", `/${location.hash}`);
}

export const headers = { Authorization: `Bearer ${localStorage.getItem(key)}` };
