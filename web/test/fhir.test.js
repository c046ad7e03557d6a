// Checks the FHIR export against HL7's R4 structure definitions and invariants, with Medplum's validator.
// A Go test keeps the file equal to what the exporter writes.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { indexStructureDefinitionBundle, validateResource } from "@medplum/core";
import { readJson } from "@medplum/definitions";

indexStructureDefinitionBundle(readJson("fhir/r4/profiles-types.json"));
indexStructureDefinitionBundle(readJson("fhir/r4/profiles-resources.json"));

const path = process.env["FHIR_EXPORT"] ?? new URL("../../internal/export/testdata/story.ndjson", import.meta.url);
const lines = readFileSync(path, "utf8").trimEnd().split("\n");

/** @param {string} line */
const parse = (line) => /** @type {import("@medplum/fhirtypes").Resource} */ (JSON.parse(line));

await test("every resource is valid R4", () => {
  for (const line of lines) {
    assert.deepEqual(validateResource(parse(line)), [], line);
  }
});

await test("ids are unique, and every reference resolves", () => {
  const ids = new Set(lines.map(parse).map((resource) => `${resource.resourceType}/${resource.id ?? ""}`));
  assert.equal(ids.size, lines.length);
  for (const line of lines) {
    for (const [, target = ""] of line.matchAll(/"reference":"([^"]+)"/g)) {
      assert.ok(ids.has(target), `${target} is not in the export`);
    }
  }
});

await test("the validator refuses a planted fault", () => {
  const dose = lines.find((line) => line.includes('"resourceType":"MedicationAdministration"')) ?? "";
  assert.throws(() => validateResource(parse(dose.replace('"status":', '"state":'))), /status/);
  assert.throws(() => validateResource(parse(dose.replace(/"dose":\{.*?\},/, ""))), /mad-1/);
});
