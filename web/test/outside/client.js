// Another system's client of the API. All that it knows of the API is schema.d.ts, which openapi.test.js generates.
import createClient from "openapi-fetch";
/** @import { components, paths } from "./schema.js" */

/**
 * @param {string} url
 * @param {string} token
 * @param {(request: Request) => Promise<Response>} fetch
 */
export function connect(url, token, fetch) {
  /** @type {import("openapi-fetch").Client<paths>} */
  const api = createClient({ baseUrl: `${url}/api/v1`, fetch });
  api.use({ onRequest: ({ request }) => request.headers.set("Authorization", `Bearer ${token}`) });
  /** @type {Map<string, components["schemas"]["Change"]>} */
  const events = new Map();
  let cursor = "";
  return {
    /** @param {string} another */
    useToken(another) {
      token = another;
    },

    /** @param {components["schemas"]["Write"]} body */
    async write(body) {
      const { data, error } = await api.POST("/writes", {
        params: { header: { "Idempotency-Key": JSON.stringify(body) } },
        body,
      });
      if (error) throw new Error(error.error);
      return data.id;
    },

    /** @param {string} key */
    async allergies(key) {
      const { data, error } = await api.GET("/charts/{type}/{key}", { params: { path: { type: "patient", key } } });
      if (error) throw new Error(error.error);
      return data.patient?.allergies?.map((allergy) => allergy.substance);
    },

    /** Reads the feed to its end, and gives every event that it has had so far. */
    async follow() {
      for (let more = true; more;) {
        const { data, error } = await api.POST("/changes", { body: { cursor, limit: 2 } });
        if (error) throw new Error(error.error);
        for (const change of data.changes) events.set(change.id, change);
        cursor = data.cursor;
        more = data.more;
      }
      return [...events.values()];
    },
  };
}
