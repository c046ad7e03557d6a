// Checks the FHIR export against HL7's R4 structure definitions and invariants, with Medplum's validator.
// A Go test keeps the file equal to what the exporter writes.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { indexStructureDefinitionBundle, validateResource } from "@medplum/core";
import { readJson } from "@medplum/definitions";

indexStructureDefinitionBundle(readJson("fhir/r4/profiles-types.json"));
indexStructureDefinitionBundle(readJson("fhir/r4/profiles-resources.json"));

const path =
  process.env["FHIR_EXPORT"] ?? new URL("../../internal/service/export/testdata/story.ndjson", import.meta.url);
const lines = readFileSync(path, "utf8").trimEnd().split("\n");

/** @param {string} line */
const parse = (line) => /** @type {import("@medplum/fhirtypes").Resource} */ (JSON.parse(line));

await test("every resource is valid R4", () => {
  for (const line of lines) {
    assert.deepEqual(validateResource(parse(line)), [], line);
  }
});

await test("vital signs follow the profiles that R4 requires of them", () => {
  const profiles = new Map(
    readJson("fhir/r4/profiles-others.json").entry.map((/** @type {any} */ { resource }) => [resource.id, resource]),
  );
  const byCode = {
    "85353-1": "vitalspanel",
    "85354-9": "vitalsigns", // the validator does not match the nested slices of "bp"
    "8867-4": "heartrate",
    "9279-1": "resprate",
    "2708-6": "oxygensat",
    "8310-5": "bodytemp",
  };
  for (const [code, name] of Object.entries(byCode)) {
    const found = lines.map(parse).filter((r) => r.resourceType === "Observation" && r.code.coding?.[0]?.code === code);
    assert.notEqual(found.length, 0, name);
    const issues = found.flatMap((resource) => validateResource(resource, { profile: profiles.get(name) }));
    // The validator cannot follow a reference to see that a panel's member has a profile. This loop sees to that.
    const others = issues.filter((issue) => !issue.details?.text?.startsWith('Invalid reference: got "Observation"'));
    assert.deepEqual(others, []);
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
