openapi: 3.0.3
info:
  title: Lifeboat
  version: "1"
  description: >
    A field hospital's records. Times that are numbers are Unix milliseconds. An answer may have fields that are not
    described here, and later releases may add more. Each operation names the least role that its token needs.
servers:
  - url: /api/v1
security:
  - token: []

paths:
  /openapi.yaml:
    get:
      operationId: getDescription
      summary: This description
      security: []
      responses:
        "200": { description: The description, content: { application/yaml: { schema: { type: object } } } }

  /charts/{type}/{key}:
    get:
      operationId: getChart
      summary: One patient's or blood unit's chart
      x-role: read
      parameters:
        - { name: type, in: path, required: true, schema: { type: string, example: patient } }
        - { name: key, in: path, required: true, schema: { type: string, example: P-104 } }
        - $ref: "#/components/parameters/last"
        - $ref: "#/components/parameters/partial"
        - $ref: "#/components/parameters/complete"
      responses:
        "200": { $ref: "#/components/responses/Chart" }
        default: { $ref: "#/components/responses/Refusal" }

  /charts/{type}:
    get:
      operationId: getChartOfType
      summary: A chart whose key is in the query
      x-role: read
      parameters:
        - { name: type, in: path, required: true, schema: { type: string } }
        - { name: key, in: query, required: true, schema: { type: string } }
        - $ref: "#/components/parameters/last"
        - $ref: "#/components/parameters/partial"
        - $ref: "#/components/parameters/complete"
      responses:
        "200": { $ref: "#/components/responses/Chart" }
        default: { $ref: "#/components/responses/Refusal" }

  /charts:
    get:
      operationId: findChart
      summary: A chart of any name, even one that cannot be put in a path
      x-role: read
      parameters:
        - { name: type, in: query, required: true, schema: { type: string } }
        - { name: key, in: query, required: true, schema: { type: string } }
        - $ref: "#/components/parameters/last"
        - $ref: "#/components/parameters/partial"
        - $ref: "#/components/parameters/complete"
      responses:
        "200": { $ref: "#/components/responses/Chart" }
        default: { $ref: "#/components/responses/Refusal" }

  /board:
    get:
      operationId: getBoard
      summary: The patients who are present, most urgent first
      x-role: read
      parameters:
        - { name: ward, in: query, schema: { type: string } }
        - $ref: "#/components/parameters/partial"
        - $ref: "#/components/parameters/complete"
      responses:
        "200":
          description: The board
          content:
            application/json:
              schema:
                allOf:
                  - $ref: "#/components/schemas/Marked"
                  - type: object
                    required: [patients]
                    properties:
                      patients: { type: array, items: { $ref: "#/components/schemas/Summary" } }
                      unread: { type: integer, description: "With ?partial, how many charts are yet to be read. Any of them may belong on the list." }
                      early: { type: boolean, description: "It was made in a rebuild, from what care needs of the charts that are in use or were written on today." }
        default: { $ref: "#/components/responses/Refusal" }

  /blood:
    get:
      operationId: getBlood
      summary: Every blood unit, once
      x-role: read
      parameters:
        - { name: in_stock, in: query, allowEmptyValue: true, description: "Only the units that can be given now, with no caution.", schema: { type: boolean } }
        - { name: donation, in: query, schema: { type: string } }
        - $ref: "#/components/parameters/partial"
        - $ref: "#/components/parameters/complete"
      responses:
        "200":
          description: The units
          content:
            application/json:
              schema:
                allOf:
                  - $ref: "#/components/schemas/Marked"
                  - type: object
                    required: [units]
                    properties:
                      units: { type: array, items: { $ref: "#/components/schemas/Unit" } }
                      unread: { type: integer, description: "With ?partial, how many charts are yet to be read. Any of them may belong on the list." }
                      early: { type: boolean, description: "It was made in a rebuild, from what care needs of the charts that are in use or were written on today." }
        default: { $ref: "#/components/responses/Refusal" }

  /changes:
    post:
      operationId: getChanges
      summary: The next events that the holder of a cursor has not been given
      description: >
        It changes nothing. The cursor works on any server of the site, and misses nothing across a rebuild.
        An event can come again under another position, so keep events by their id.
      x-role: read
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                cursor: { type: string, description: From the last answer. Leave it out to start. }
                limit: { type: integer, minimum: 1, maximum: 10000, description: 1000 if it is left out. }
      responses:
        "200":
          description: A batch, which may be empty
          content:
            application/json:
              schema:
                allOf:
                  - $ref: "#/components/schemas/Marked"
                  - type: object
                    required: [changes, cursor, more]
                    properties:
                      changes: { type: array, items: { $ref: "#/components/schemas/Change" } }
                      cursor: { type: string, description: Keep it once the changes are kept. }
                      more: { type: boolean, description: The server has more already. }
        default: { $ref: "#/components/responses/Refusal" }

  /writes:
    post:
      operationId: write
      summary: Record one event
      x-role: write
      parameters:
        - name: Idempotency-Key
          in: header
          required: true
          description: Such as a UUID. The same key and write are one event, however often they are sent.
          schema: { type: string, maxLength: 256 }
        - name: Lifeboat-After
          in: header
          description: The position of the caller's last write at this site. One that is up to a minute ahead of the server's clock gets 503, and a later one gets 400.
          schema: { type: string }
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Write" } } }
      responses:
        "201":
          description: Done. Three phones hold it.
          content: { application/json: { schema: { $ref: "#/components/schemas/Receipt" } } }
        "202":
          description: Not done. Keep it, and send it again to ask again.
          content: { application/json: { schema: { $ref: "#/components/schemas/Receipt" } } }
        default: { $ref: "#/components/responses/Refusal" }

  /export:
    get:
      operationId: export
      summary: The whole history
      x-role: read
      parameters:
        - { name: reason, in: query, description: "Opens the restricted notes of a jsonl export, for an operator, and is logged.", schema: { type: string } }
        - { name: format, in: query, description: "jsonl, csv or fhir, among others.", schema: { type: string } }
        - $ref: "#/components/parameters/partial"
      responses:
        "200":
          description: The file. One that fails halfway breaks the connection.
          headers:
            Lifeboat-Standing: { description: "A sentence, percent-encoded.", schema: { type: string } }
          content: { "*/*": { schema: { type: string, format: binary } } }
        default: { $ref: "#/components/responses/Refusal" }

  /status:
    get:
      operationId: getStatus
      summary: Where the site stands
      x-role: read
      responses:
        "200":
          description: What `lifeboat status --json` prints
          content: { application/json: { schema: { $ref: "#/components/schemas/Status" } } }
        default: { $ref: "#/components/responses/Refusal" }

  /gaps:
    get:
      operationId: getGaps
      summary: What is missing, by chart
      x-role: read
      parameters:
        - { name: limit, in: query, description: "Charts, and entries of each.", schema: { type: integer, minimum: 0 } }
        - { name: from, in: query, description: The last answer's `next`., schema: { type: string } }
      responses:
        "200":
          description: What `lifeboat missing --json` prints
          content:
            application/json:
              schema:
                type: object
                additionalProperties: true
                required: [charts]
                properties:
                  charts: { type: integer }
                  entities: { type: array, nullable: true, items: { $ref: "#/components/schemas/Object" } }
                  next: { type: string }
        default: { $ref: "#/components/responses/Refusal" }

  /missing:
    get:
      operationId: getMissing
      summary: The charts that lack anything, by name, ward and bed, and the phones to find
      x-role: read
      parameters:
        - { name: format, in: query, description: One of the two lists as CSV, schema: { type: string, enum: [charts, phones] } }
      responses:
        "200":
          description: The lists
          content:
            application/json: { schema: { $ref: "#/components/schemas/Object" } }
            text/csv: { schema: { type: string } }
        default: { $ref: "#/components/responses/Refusal" }

  /exposure:
    get:
      operationId: getExposure
      summary: What would be lost if the server died now
      x-role: read
      responses:
        "200":
          description: Counts of entries, by what would have to be lost with the server
          content:
            application/json:
              schema:
                type: object
                additionalProperties: true
                required: [server, one_phone, two_phones]
                properties:
                  server: { type: integer }
                  one_phone: { type: integer }
                  two_phones: { type: integer }
                  can_lose: { type: integer, description: How many phones could go with the server and lose no record that is in shares. Absent while there is none. }
                  newest_can_lose: { type: integer, description: The same for the records that are not in shares yet. }
                  warnings: { $ref: "#/components/schemas/Texts" }
        default: { $ref: "#/components/responses/Refusal" }

  /health:
    get:
      operationId: getHealth
      summary: The file for headquarters, which names no patient
      x-role: monitor
      responses:
        "200":
          description: The file
          content:
            application/json:
              schema:
                type: object
                additionalProperties: true
                required: [site, made, state, counts]
                properties:
                  site: { type: string }
                  made: { type: string, format: date-time }
                  state: { type: string }
                  warnings: { $ref: "#/components/schemas/Texts" }
                  counts: { type: object, additionalProperties: { type: integer } }
        default: { $ref: "#/components/responses/Refusal" }

  /addresses:
    get:
      operationId: getAddresses
      summary: What a phone scans to find this server, and to trust it
      x-role: operator
      responses:
        "200":
          description: The addresses
          content:
            application/json:
              schema:
                type: object
                required: [server, authority]
                properties:
                  server: { $ref: "#/components/schemas/Link" }
                  authority: { $ref: "#/components/schemas/Link" }
                  android:
                    description: The Android app, if this server offers it
                    type: object
                    required: [download, sha256]
                    properties:
                      download: { $ref: "#/components/schemas/Link" }
                      sha256: { type: string }
        default: { $ref: "#/components/responses/Refusal" }

  /network:
    get:
      operationId: getNetwork
      summary: This server's address, and the site's Wi-Fi if that has been noted
      x-role: operator
      responses:
        "200":
          description: The network
          content:
            application/json:
              schema:
                type: object
                required: [address, wifi, password]
                properties: { address: { type: string }, wifi: { type: string }, password: { type: string } }
        default: { $ref: "#/components/responses/Refusal" }

  /wifi:
    post:
      operationId: setWiFi
      summary: Note the name and password of the site's Wi-Fi, for the poster and for a new router
      x-role: operator
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: object, required: [name], properties: { name: { type: string }, password: { type: string } } }
      responses:
        "204": { $ref: "#/components/responses/Done" }
        "202": { $ref: "#/components/responses/Pending" }
        default: { $ref: "#/components/responses/Refusal" }

  /calls:
    post:
      operationId: callPhones
      summary: Do as serve --call-phones does, until this server stops
      x-role: operator
      responses:
        "204": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Refusal" }

  /invitations:
    get:
      operationId: getInvitations
      summary: The join links that have not been used
      x-role: operator
      responses:
        "200":
          description: Their names
          content:
            application/json:
              schema:
                type: object
                required: [slips]
                properties:
                  slips: { type: array, nullable: true, items: { $ref: "#/components/schemas/Invitee" } }
                  states:
                    type: object
                    description: How far each link's phone has come, by the link's id. A dead link is absent.
                    additionalProperties: { type: string, enum: [unused, joining, joined] }
        default: { $ref: "#/components/responses/Refusal" }
    post:
      operationId: invite
      summary: Make a one-use join link
      x-role: operator
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Invitee" } } }
      responses:
        "201":
          description: The link
          content: { application/json: { schema: { $ref: "#/components/schemas/Link" } } }
        default: { $ref: "#/components/responses/Refusal" }

  /cancellations:
    post:
      operationId: cancelInvitation
      summary: Cancel an unused join link
      x-role: operator
      requestBody:
        required: true
        content:
          application/json: { schema: { type: object, required: [name], properties: { name: { type: string } } } }
      responses:
        "204": { $ref: "#/components/responses/Done" }
        "202": { $ref: "#/components/responses/Pending" }
        default: { $ref: "#/components/responses/Refusal" }

  /roster-confirmations:
    post:
      operationId: confirmRoster
      summary: Say that no phone is missing from the roster
      x-role: operator
      responses:
        "204": { $ref: "#/components/responses/Done" }
        "202": { $ref: "#/components/responses/Pending" }
        default: { $ref: "#/components/responses/Refusal" }

  /enrolment-lists:
    post:
      operationId: readEnrolmentList
      summary: Say how a list of phones is understood, and make nothing
      x-role: operator
      parameters:
        - { name: answer, in: query, description: "Each is ID=CHOICE, and answers one of the list's questions.", schema: { type: array, items: { type: string } } }
      requestBody:
        required: true
        content: { text/plain: { schema: { type: string } } }
      responses:
        "200":
          description: The phones
          content:
            application/json:
              schema:
                type: object
                required: [phones]
                properties:
                  notes: { $ref: "#/components/schemas/Texts" }
                  phones:
                    type: array
                    items:
                      type: object
                      required: [line, name, ward]
                      properties:
                        line: { type: integer }
                        name: { type: string }
                        ward: { type: string }
                        role: { type: string, enum: [carer, reader, holder] }
                        problem: { type: string }
        default: { $ref: "#/components/responses/Refusal" }

  /referrals:
    post:
      operationId: refer
      summary: Make one patient's encrypted and signed record, for another site
      x-role: write
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/ReferralLetter"
                - { type: object, required: [patient], properties: { patient: { type: string } } }
      responses:
        "200":
          description: The file, and the code that opens it. Send the two by different ways.
          content:
            application/json:
              schema:
                allOf:
                  - $ref: "#/components/schemas/ReferralCover"
                  - type: object
                    required: [text, file, code]
                    properties: { text: { type: string }, file: { type: string, format: byte }, code: { type: string } }
        default: { $ref: "#/components/responses/Refusal" }

  /admissions:
    post:
      operationId: admit
      summary: Take in another site's referral. Sending it again writes nothing twice.
      x-role: write
      parameters:
        - { name: Referral-Code, in: header, required: true, schema: { type: string } }
        - { name: ward, in: query, description: The ward whose board is to have the patient., schema: { type: string } }
        - name: answer
          in: query
          description: Each is WRISTBAND=same, different or cannot_tell, and says whether that chart is the referred patient's.
          schema: { type: array, items: { type: string } }
        - { name: dry_run, in: query, description: "Say what the file holds, and write nothing.", schema: { type: boolean } }
      requestBody:
        required: true
        content: { application/octet-stream: { schema: { type: string, format: binary } } }
      responses:
        "200":
          description: What was taken in
          content: { application/json: { schema: { $ref: "#/components/schemas/Admission" } } }
        "202":
          description: The same, but some of the records are not yet safe. Keep the file and its code.
          content: { application/json: { schema: { $ref: "#/components/schemas/Admission" } } }
        default: { $ref: "#/components/responses/Refusal" }

  /patient-lists:
    post:
      operationId: importPatients
      summary: Register the patients of a spreadsheet. Sending it again writes nothing twice.
      x-role: write
      parameters:
        - { name: dry_run, in: query, description: "Say how it is understood, and write nothing.", schema: { type: boolean } }
        - { name: dates, in: query, schema: { type: string, enum: [day-first, month-first] } }
        - { name: answer, in: query, description: "Each is ID=CHOICE, and answers one of the list's questions.", schema: { type: array, items: { type: string } } }
      requestBody:
        required: true
        content: { text/csv: { schema: { type: string } } }
      responses:
        "200":
          description: What became of each row
          content: { application/json: { schema: { $ref: "#/components/schemas/PatientList" } } }
        "202":
          description: The same, but some of the records are not yet safe. Keep the list.
          content: { application/json: { schema: { $ref: "#/components/schemas/PatientList" } } }
        default: { $ref: "#/components/responses/Refusal" }

  /report:
    get:
      operationId: getDailyReport
      summary: One day's counts. A 503 with `detail.progress` means that charts are still being read.
      x-role: read
      parameters:
        - { name: day, in: query, description: "In the site's zone. The default is today.", schema: { type: string, format: date } }
        - { name: format, in: query, schema: { type: string, enum: [json, csv] } }
        - $ref: "#/components/parameters/partial"
        - $ref: "#/components/parameters/complete"
      responses:
        "200":
          description: The report
          content:
            text/csv: { schema: { type: string } }
            application/json:
              schema:
                allOf:
                  - $ref: "#/components/schemas/Marked"
                  - type: object
                    required: [site, day, zone, ended, age_bands, rows, uncounted]
                    properties:
                      site: { type: string }
                      day: { type: string, format: date }
                      zone: { type: string }
                      made: { type: string, format: date-time }
                      ended: { type: boolean }
                      early: { type: boolean, description: "It was made in a rebuild, from what care needs of the charts that are in use or were written on today." }
                      standing_text: { type: string }
                      age_bands: { $ref: "#/components/schemas/Texts" }
                      rows: { $ref: "#/components/schemas/ReportRows" }
                      uncounted: { $ref: "#/components/schemas/ReportRows" }
        default: { $ref: "#/components/responses/Refusal" }

  /report-items:
    get:
      operationId: getReportItems
      summary: The table of the daily report's items
      x-role: read
      responses:
        "200":
          description: The table
          content: { application/json: { schema: { $ref: "#/components/schemas/ReportItems" } } }
        default: { $ref: "#/components/responses/Refusal" }
    post:
      operationId: setReportItems
      summary: Replace that table
      x-role: operator
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/ReportItems" } } }
      responses:
        "204": { $ref: "#/components/responses/Done" }
        "202": { $ref: "#/components/responses/Pending" }
        default: { $ref: "#/components/responses/Refusal" }

  /zone:
    post:
      operationId: setZone
      summary: Set the site's time zone, such as Africa/Nairobi
      x-role: operator
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: object, required: [name], properties: { name: { type: string } } }
      responses:
        "204": { $ref: "#/components/responses/Done" }
        "202": { $ref: "#/components/responses/Pending" }
        default: { $ref: "#/components/responses/Refusal" }

  /drugs:
    get:
      operationId: getDrugs
      summary: The site's own drugs, with their other names and maximum doses
      x-role: read
      responses:
        "200":
          description: The table
          content: { application/json: { schema: { $ref: "#/components/schemas/DrugTable" } } }
        default: { $ref: "#/components/responses/Refusal" }
    post:
      operationId: setDrugs
      summary: Replace that table
      x-role: operator
      parameters:
        - { name: drop_maximums, in: query, description: "Take a table that lacks some of the site's maximum doses, which otherwise gets 428.", schema: { type: boolean } }
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/DrugTable" } } }
      responses:
        "204": { $ref: "#/components/responses/Done" }
        "202": { $ref: "#/components/responses/Pending" }
        default: { $ref: "#/components/responses/Refusal" }

  /languages:
    get:
      operationId: listLanguages
      summary: The languages that staff can choose
      x-role: read
      responses:
        "200":
          description: Each one's own name for itself, by its tag
          content: { application/json: { schema: { type: object, additionalProperties: { type: string } } } }
        default: { $ref: "#/components/responses/Refusal" }

  /languages/{tag}:
    parameters:
      - { name: tag, in: path, required: true, description: "Such as fr, sw or pt-BR.", schema: { type: string } }
    get:
      operationId: getLanguage
      summary: Every message of the app, as the site words it in one language
      x-role: read
      responses:
        "200":
          description: Messages in ICU MessageFormat, by key. Those that nobody has translated are in English.
          content: { application/json: { schema: { type: object, additionalProperties: { type: string } } } }
        default: { $ref: "#/components/responses/Refusal" }
    post:
      operationId: setLanguage
      summary: Correct or add a language. Messages that are left out go back to Lifeboat's own.
      x-role: operator
      requestBody:
        required: true
        content: { application/json: { schema: { type: object, additionalProperties: { type: string } } } }
      responses:
        "204": { $ref: "#/components/responses/Done" }
        "202": { $ref: "#/components/responses/Pending" }
        default: { $ref: "#/components/responses/Refusal" }

  /forms:
    get:
      operationId: getForms
      summary: The latest version of each of the site's forms, with the shipped ones and those that are retired
      x-role: read
      responses:
        "200":
          description: A FHIR Bundle of Questionnaires
          content: { application/json: { schema: { type: object, additionalProperties: true } } }
        default: { $ref: "#/components/responses/Refusal" }
    post:
      operationId: loadForms
      summary: Add forms, or replace those with the same ids. A refusal names each part that is not supported.
      x-role: operator
      requestBody:
        required: true
        description: A FHIR Questionnaire, or a Bundle of them.
        content: { application/json: { schema: { type: object, additionalProperties: true } } }
      responses:
        "204": { $ref: "#/components/responses/Done" }
        "202": { $ref: "#/components/responses/Pending" }
        default: { $ref: "#/components/responses/Refusal" }

  /drug-classes:
    get:
      operationId: getDrugClasses
      summary: The classes by which an allergy warns of other drugs
      x-role: read
      responses:
        "200":
          description: The table
          content: { application/json: { schema: { $ref: "#/components/schemas/DrugTable" } } }
        default: { $ref: "#/components/responses/Refusal" }
    post:
      operationId: setDrugClasses
      summary: Replace that table
      x-role: operator
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/DrugTable" } } }
      responses:
        "204": { $ref: "#/components/responses/Done" }
        "202": { $ref: "#/components/responses/Pending" }
        default: { $ref: "#/components/responses/Refusal" }

  /scores:
    get:
      operationId: getScores
      summary: The early warning scores that flag patients on the boards
      x-role: read
      responses:
        "200":
          description: The table
          content: { application/json: { schema: { $ref: "#/components/schemas/DrugTable" } } }
        default: { $ref: "#/components/responses/Refusal" }
    post:
      operationId: setScores
      summary: Replace that table
      x-role: operator
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/DrugTable" } } }
      responses:
        "204": { $ref: "#/components/responses/Done" }
        "202": { $ref: "#/components/responses/Pending" }
        default: { $ref: "#/components/responses/Refusal" }

  /beds:
    get:
      operationId: getBeds
      summary: Each ward's beds
      x-role: read
      responses:
        "200":
          description: The table
          content: { application/json: { schema: { $ref: "#/components/schemas/DrugTable" } } }
        default: { $ref: "#/components/responses/Refusal" }
    post:
      operationId: setBeds
      summary: Replace that table
      x-role: operator
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/DrugTable" } } }
      responses:
        "204": { $ref: "#/components/responses/Done" }
        "202": { $ref: "#/components/responses/Pending" }
        default: { $ref: "#/components/responses/Refusal" }

  /tests:
    get:
      operationId: getTests
      summary: The tests that staff can request, with their units and critical limits
      x-role: read
      responses:
        "200":
          description: The table
          content: { application/json: { schema: { $ref: "#/components/schemas/DrugTable" } } }
        default: { $ref: "#/components/responses/Refusal" }
    post:
      operationId: setTests
      summary: Replace that table
      x-role: operator
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/DrugTable" } } }
      responses:
        "204": { $ref: "#/components/responses/Done" }
        "202": { $ref: "#/components/responses/Pending" }
        default: { $ref: "#/components/responses/Refusal" }

  /order-sets:
    get:
      operationId: getOrderSets
      summary: The drugs that are given or ordered together
      x-role: read
      responses:
        "200":
          description: The table
          content: { application/json: { schema: { $ref: "#/components/schemas/DrugTable" } } }
        default: { $ref: "#/components/responses/Refusal" }
    post:
      operationId: setOrderSets
      summary: Replace that table
      x-role: operator
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/DrugTable" } } }
      responses:
        "204": { $ref: "#/components/responses/Done" }
        "202": { $ref: "#/components/responses/Pending" }
        default: { $ref: "#/components/responses/Refusal" }

  /patients:
    get:
      operationId: findPatients
      summary: Any patient who has ever come, by name. A 503 with `detail.progress` means that charts are still being read.
      x-role: read
      parameters:
        - { name: name, in: query, required: true, description: "Parts of a name, an alias or a wristband, in any order.", schema: { type: string } }
        - $ref: "#/components/parameters/partial"
      responses:
        "200":
          description: Up to 50 patients. Those in care come first, and then those who arrived last.
          content:
            application/json:
              schema:
                allOf:
                  - $ref: "#/components/schemas/Marked"
                  - type: object
                    required: [patients, more]
                    properties:
                      more: { type: integer, description: How many others fit. }
                      zone: { type: string }
                      standing_text: { type: string }
                      patients:
                        type: array
                        items:
                          type: object
                          description: Who the patient is, their place and their stays, as a Summary gives them.
                          required: [key, name, in_care, place, stays]
                          properties:
                            key: { type: string }
                            name: { type: string }
                            alias: { type: string }
                            sex: { type: string }
                            age: { type: string }
                            born: { type: string }
                            blood_group: { type: string }
                            complaint: { type: string }
                            in_care: { type: boolean }
                            place: { $ref: "#/components/schemas/Summary/properties/place" }
                            stays: { $ref: "#/components/schemas/Summary/properties/stays" }
        default: { $ref: "#/components/responses/Refusal" }

  /records:
    get:
      operationId: findRecords
      summary: The records of any patient that fit a question. A 503 with `detail.progress` means that charts are still being read.
      x-role: read
      parameters:
        - { name: drug, in: query, schema: { type: string } }
        - { name: carer, in: query, schema: { type: string } }
        - { name: donation, in: query, schema: { type: string } }
        - { name: from, in: query, description: "A date or a time at the site, or RFC 3339.", schema: { type: string } }
        - { name: to, in: query, description: "The same. A date includes all of that day.", schema: { type: string } }
        - { name: after, in: query, description: "The last part's `next`.", schema: { type: string } }
        - $ref: "#/components/parameters/partial"
      responses:
        "200":
          description: A part of the answer. It is the last unless it has `next`.
          content:
            application/json:
              schema:
                allOf:
                  - $ref: "#/components/schemas/Marked"
                  - type: object
                    required: [records, too_long, progress]
                    properties:
                      next: { type: string }
                      zone: { type: string }
                      standing_text: { type: string }
                      too_long: { $ref: "#/components/schemas/Texts" }
                      progress: { type: object, properties: { read: { type: integer }, of: { type: integer } } }
                      records:
                        type: array
                        items:
                          type: object
                          required: [id, kind, at, text, author]
                          properties:
                            id: { type: string }
                            kind: { type: string }
                            at: { type: integer, format: int64 }
                            patient: { type: string }
                            name: { type: string }
                            unit: { type: string }
                            text: { type: string }
                            by: { type: string }
                            recorder: { type: string }
                            author: { type: string }
        default: { $ref: "#/components/responses/Refusal" }

  /wards:
    post:
      operationId: changeWard
      summary: Have a phone serve another ward
      x-role: operator
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [phone, ward]
              properties: { phone: { type: string }, ward: { type: string } }
      responses:
        "204": { $ref: "#/components/responses/Done" }
        "202": { $ref: "#/components/responses/Pending" }
        default: { $ref: "#/components/responses/Refusal" }

  /roles:
    post:
      operationId: changeRole
      summary: Say what a phone may do
      x-role: operator
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [phone, role]
              properties: { phone: { type: string }, role: { $ref: "#/components/schemas/PhoneRole" } }
      responses:
        "204": { $ref: "#/components/responses/Done" }
        "202": { $ref: "#/components/responses/Pending" }
        default: { $ref: "#/components/responses/Refusal" }

  /carers:
    get:
      operationId: getCarers
      summary: The carers on the roster
      x-role: read
      responses:
        "200":
          description: Their names
          content: { application/json: { schema: { type: object, required: [names], properties: { names: { $ref: "#/components/schemas/Texts" } } } } }
        default: { $ref: "#/components/responses/Refusal" }
    post:
      operationId: addCarers
      summary: Add carers, or replace their PINs
      x-role: operator
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Carers" } } }
      responses:
        "201":
          description: Their PINs, which are never shown again
          content: { application/json: { schema: { $ref: "#/components/schemas/Carers" } } }
        "202":
          description: The same, but fewer than three phones hold the change
          content: { application/json: { schema: { $ref: "#/components/schemas/Carers" } } }
        default: { $ref: "#/components/responses/Refusal" }

  /carer-lists:
    post:
      operationId: readCarerList
      summary: Say how a list of carers is understood, and change nothing
      x-role: operator
      requestBody:
        required: true
        content: { text/plain: { schema: { type: string } } }
      responses:
        "200":
          description: The carers
          content:
            application/json:
              schema:
                allOf:
                  - $ref: "#/components/schemas/Carers"
                  - { type: object, properties: { notes: { $ref: "#/components/schemas/Texts" } } }
        default: { $ref: "#/components/responses/Refusal" }

  /carer-removals:
    post:
      operationId: removeCarers
      summary: End carers' PINs
      x-role: operator
      requestBody:
        required: true
        content: { application/json: { schema: { type: object, required: [names], properties: { names: { $ref: "#/components/schemas/Texts" } } } } }
      responses:
        "204": { $ref: "#/components/responses/Done" }
        "202": { $ref: "#/components/responses/Pending" }
        default: { $ref: "#/components/responses/Refusal" }

  /access:
    get:
      operationId: getAccessLog
      summary: The access log, or who has seen one chart
      x-role: operator
      parameters:
        - { name: key, in: query, description: "Keeps one chart's entries, and the exports.", schema: { type: string } }
        - { name: type, in: query, description: That chart's type, schema: { type: string, default: patient } }
        - { name: who, in: query, description: "A carer, a token or a phone", schema: { type: string } }
        - { name: since, in: query, schema: { type: string, format: date-time } }
        - { name: until, in: query, schema: { type: string, format: date-time } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 100000, default: 1000 } }
      responses:
        "200":
          description: The entries, the newest first
          content:
            application/json:
              schema:
                type: object
                required: [entries, more, missing, unsafe, away, cuts, earlier]
                properties:
                  more: { type: boolean, description: Older entries match too }
                  missing: { type: integer, description: Entries of the log that have not come back from the phones }
                  unsafe: { type: integer, description: Entries that fewer than three phones hold }
                  away: { type: array, items: { type: string }, description: "Phones, spares and mirrors that are not in touch or have not handed over all, and may have more" }
                  earlier: { type: integer, description: "Readings in the 12 hours before `since`, which may have been made again with no new entry" }
                  cuts:
                    type: array
                    description: Times in which a server was lost, with any entries that it had not yet copied
                    items: { type: object, required: [from, until], properties: { from: { type: string, format: date-time }, until: { type: string, format: date-time } } }
                  entries:
                    type: array
                    items:
                      type: object
                      required: [time, who, verified, action]
                      properties:
                        time: { type: string, format: date-time }
                        to_the_minute: { type: boolean, description: It was at some time in that minute }
                        who: { type: string }
                        verified: { type: boolean, description: By a PIN or a token }
                        phone: { type: string }
                        action: { type: string }
                        chart: { type: object, properties: { type: { type: string }, key: { type: string } } }
                        detail: { type: string }
        default: { $ref: "#/components/responses/Refusal" }

  /note-openings:
    post:
      operationId: openNote
      summary: Open a restricted note, and log the reason
      x-role: read
      requestBody:
        required: true
        content: { application/json: { schema: { type: object, required: [id, reason], properties: { id: { type: string }, reason: { type: string } } } } }
      responses:
        "200":
          description: Its body, as it was written
          content: { application/json: { schema: { type: object, required: [body], properties: { body: { type: object, additionalProperties: true } } } } }
        default: { $ref: "#/components/responses/Refusal" }

  /revocations:
    post:
      operationId: revoke
      summary: Shut one or more phones out for good
      description: If any name is unknown, none is revoked.
      x-role: operator
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties: { phone: { type: string }, phones: { $ref: "#/components/schemas/Texts" } }
      responses:
        "204": { $ref: "#/components/responses/Done" }
        "202": { $ref: "#/components/responses/Pending" }
        default: { $ref: "#/components/responses/Refusal" }

  /server-names:
    post:
      operationId: nameServer
      summary: Name a server as the site's own, so that it is not announced as new
      x-role: operator
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [key, name]
              properties:
                key: { type: string, description: "As the status lists it, or its first eight digits" }
                name: { type: string, description: "An empty one takes the name back" }
      responses:
        "204": { $ref: "#/components/responses/Done" }
        "202": { $ref: "#/components/responses/Pending" }
        default: { $ref: "#/components/responses/Refusal" }

  /server-revocations:
    post:
      operationId: revokeServer
      summary: Shut a server out for good
      x-role: operator
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [key, kit]
              properties:
                key: { type: string, description: "As the status lists it, or its first eight digits" }
                kit: { type: string, description: "The text of the site's kit" }
      responses:
        "204": { $ref: "#/components/responses/Done" }
        "202": { $ref: "#/components/responses/Pending" }
        default: { $ref: "#/components/responses/Refusal" }

  /site-loss:
    get:
      operationId: getSiteLoss
      summary: How far this server has come in taking the place of a lost site, and which devices are calling
      x-role: operator
      responses:
        "200":
          description: The stage, and the phones and servers that are not revoked
          content: { application/json: { schema: { $ref: "#/components/schemas/Object" } } }
        default: { $ref: "#/components/responses/Refusal" }
    post:
      operationId: takeLossStep
      summary: Take one step of that. The server may restart before it answers `begin` or `cancel`. Repeat `finish` until the stage is `done`.
      x-role: operator
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [step, kit]
              properties:
                step: { type: string, enum: [begin, cancel, preview, choose, finish] }
                kit: { type: string, description: "The text of the site's kit" }
                at: { type: string, description: "When a device may first have been taken: RFC 3339, or 14:30 or 2027-03-01 14:30 in the site's zone" }
                phones: { type: array, items: { type: string }, description: "Those that are safe" }
                servers: { type: array, items: { type: string }, description: "Those that are safe" }
                go_on: { type: boolean, description: "Stop waiting for survivors that have not connected" }
      responses:
        "200":
          description: The same as a read. A preview adds `consequences`, and `finish` says why it is `waiting`.
          content: { application/json: { schema: { $ref: "#/components/schemas/Object" } } }
        default: { $ref: "#/components/responses/Refusal" }

  /site-loss-report:
    get:
      operationId: getLossReport
      summary: What is known lost, what to do next, and which charts are still to be checked
      x-role: operator
      responses:
        "200":
          description: The report as of now
          content: { application/json: { schema: { $ref: "#/components/schemas/Object" } } }
        default: { $ref: "#/components/responses/Refusal" }

  /mirror-addresses:
    post:
      operationId: setMirrorAddresses
      summary: Have the site call its mirrors at these addresses, and no others
      x-role: operator
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [addresses]
              properties:
                addresses: { type: array, maxItems: 4, items: { type: string } }
      responses:
        "204": { $ref: "#/components/responses/Done" }
        "202": { $ref: "#/components/responses/Pending" }
        default: { $ref: "#/components/responses/Refusal" }

  /evacuations:
    post:
      operationId: evacuate
      summary: Pack the referral of every patient in care, under one code
      x-role: write
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                ward: { type: string, description: "Only this ward's patients" }
                to: { type: string }
                reason: { type: string }
                contact: { type: string }
                sender: { type: string }
      responses:
        "200":
          description: The pack's `id`, its `code` and its `patients`. One who could not be packed has a `problem`. `left_out` names others who may be in care, and are in no ward's pack.
          content: { application/json: { schema: { $ref: "#/components/schemas/Object" } } }
        default: { $ref: "#/components/responses/Refusal" }

  /evacuations/{id}:
    get:
      operationId: getEvacuationPack
      summary: Fetch the last pack that was made
      x-role: write
      parameters:
        - { name: id, in: path, required: true, schema: { type: string } }
      responses:
        "200":
          description: A zip file of referrals, each of which `/admissions` takes
          content: { application/zip: { schema: { type: string, format: binary } } }
        default: { $ref: "#/components/responses/Refusal" }

  /handovers:
    post:
      operationId: receiveHandover
      summary: Take in the file of a phone that cannot come
      x-role: operator
      requestBody:
        required: true
        content: { application/octet-stream: { schema: { type: string, format: binary } } }
      responses:
        "200":
          description: What came of it
          content: { application/json: { schema: { $ref: "#/components/schemas/Object" } } }
        default: { $ref: "#/components/responses/Refusal" }

  /retirements:
    post:
      operationId: retire
      summary: Begin a phone's retirement
      x-role: operator
      requestBody: { $ref: "#/components/requestBodies/Phone" }
      responses:
        "204": { $ref: "#/components/responses/Done" }
        "202": { $ref: "#/components/responses/Pending" }
        default: { $ref: "#/components/responses/Refusal" }

  /archive-checks:
    post:
      operationId: checkArchive
      summary: Read an archive back, and compare every record with the server's
      x-role: operator
      requestBody:
        required: true
        content: { application/octet-stream: { schema: { type: string, format: binary } } }
      responses:
        "200":
          description: It has everything
          content: { application/json: { schema: { $ref: "#/components/schemas/CheckedArchive" } } }
        default: { $ref: "#/components/responses/Refusal" }

  /pieces:
    get:
      operationId: savePieces
      summary: The phones' shares of missing records, to keep beside a closed mission's archive
      x-role: operator
      responses:
        "200":
          description: The file, which POST /handovers takes in
          content: { application/octet-stream: { schema: { type: string, format: binary } } }
        default: { $ref: "#/components/responses/Refusal" }

  /piece-checks:
    post:
      operationId: checkPieces
      summary: Read a file of pieces back, so that the phones whose shares it has may erase themselves
      x-role: operator
      requestBody:
        required: true
        content: { application/octet-stream: { schema: { type: string, format: binary } } }
      responses:
        "200":
          description: How many of the server's pieces are still in no file
          content:
            application/json:
              schema:
                type: object
                required: [unsaved_pieces]
                properties: { unsaved_pieces: { type: integer } }
        default: { $ref: "#/components/responses/Refusal" }

  /closing:
    get:
      operationId: getClosing
      summary: How far the mission is from its close
      x-role: operator
      responses:
        "200":
          description: The archive that was last checked, and what it lacks
          content:
            application/json:
              schema:
                type: object
                required: [unarchived]
                properties:
                  checked: { $ref: "#/components/schemas/CheckedArchive" }
                  unarchived: { type: integer, description: Entries that are in no checked archive. }
                  unsaved_pieces: { type: integer, description: Shares of missing records that are in no checked file of pieces. }
        default: { $ref: "#/components/responses/Refusal" }
    post:
      operationId: closeMission
      summary: Have each phone erase itself, if all that it has is in the archive that was last checked
      x-role: operator
      requestBody: { $ref: "#/components/requestBodies/Kit" }
      responses:
        "204": { description: The status lists each phone as retired once it has }
        "202": { $ref: "#/components/responses/Pending" }
        default: { $ref: "#/components/responses/Refusal" }

  /write-offs:
    post:
      operationId: writeOff
      summary: Stop waiting for some phones, or for all that is missing now
      x-role: operator
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                phone: { type: string }
                phones: { type: array, items: { type: string } }
                gaps: { type: boolean }
                undo: { type: boolean }
      responses:
        "204": { $ref: "#/components/responses/Done" }
        "202": { $ref: "#/components/responses/Pending" }
        default: { $ref: "#/components/responses/Refusal" }

  /reviews:
    get:
      operationId: listForReview
      summary: The first 500 events that are held for review, their total, and the first 500 held acts
      x-role: operator
      responses:
        "200":
          description: The events
          content: { application/json: { schema: { $ref: "#/components/schemas/Object" } } }
        default: { $ref: "#/components/responses/Refusal" }

  /acceptances:
    post:
      operationId: acceptReviewed
      summary: Put held events into the history
      x-role: operator
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: object, required: [ids], properties: { ids: { $ref: "#/components/schemas/Texts" } } }
      responses:
        "202":
          description: It is in force, and pending
          content: { application/json: { schema: { $ref: "#/components/schemas/Object" } } }
        "204": { description: It is safe }
        default: { $ref: "#/components/responses/Refusal" }

  /rejections:
    post:
      operationId: rejectReviewed
      summary: Set held events aside as false. They are kept, and can still be accepted.
      x-role: operator
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: object, required: [ids], properties: { ids: { $ref: "#/components/schemas/Texts" } } }
      responses:
        "204": { $ref: "#/components/responses/Done" }
        "202": { $ref: "#/components/responses/Pending" }
        default: { $ref: "#/components/responses/Refusal" }

  /dismissals:
    post:
      operationId: dismissActs
      summary: Drop held acts of a revoked server, or acts that lost a clash, and let back in any phone that they shut out
      x-role: operator
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: object, required: [ids], properties: { ids: { $ref: "#/components/schemas/Texts" } } }
      responses:
        "202":
          description: It is in force, and pending
          content: { application/json: { schema: { $ref: "#/components/schemas/Object" } } }
        "204": { description: It is safe }
        default: { $ref: "#/components/responses/Refusal" }

  /rehearsals:
    post:
      operationId: startRehearsal
      summary: Rebuild a scratch copy from the connected phones, and compare
      x-role: operator
      responses:
        "202": { description: It has begun. The status has its progress and result under rehearsals. }
        default: { $ref: "#/components/responses/Refusal" }

  /kit-checks:
    post:
      operationId: checkKit
      summary: Check that a copy of the kit is sound, and this site's
      x-role: operator
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: object, required: [kit], properties: { kit: { type: string }, original: { type: string, description: "A new kit to compare it with, in place of the site's" } } }
      responses:
        "204": { description: It is }
        default: { $ref: "#/components/responses/Refusal" }

  /kit-drafts:
    post:
      operationId: draftKit
      summary: Draw the seed of a new kit, and the code that staff type to agree to it
      x-role: operator
      responses:
        "201":
          description: The draft, which the server does not keep
          content:
            application/json:
              schema:
                type: object
                required: [draft, code]
                properties: { draft: { type: string }, code: { type: string } }
        default: { $ref: "#/components/responses/Refusal" }

  /kit-agreements:
    get:
      operationId: pollKit
      summary: Which phones have agreed to a new kit
      x-role: operator
      parameters:
        - { name: code, in: query, required: true, schema: { type: string } }
      responses:
        "200":
          description: The phones, by name
          content:
            application/json:
              schema:
                type: object
                required: [code, needed, agreed, eligible, too_new]
                properties:
                  code: { type: string }
                  needed: { type: integer }
                  agreed: { $ref: "#/components/schemas/Texts" }
                  eligible: { $ref: "#/components/schemas/Texts" }
                  too_new: { $ref: "#/components/schemas/Texts" }
        default: { $ref: "#/components/responses/Refusal" }

  /kits:
    post:
      operationId: issueKit
      summary: Make a kit of a draft to which enough phones have agreed
      x-role: operator
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: object, required: [draft], properties: { draft: { type: string } } }
      responses:
        "201":
          description: The kit's file, and its printable page
          content:
            application/json:
              schema:
                type: object
                required: [kit, page]
                properties: { kit: { type: string }, page: { type: string } }
        default: { $ref: "#/components/responses/Refusal" }

  /kit-changes:
    post:
      operationId: finishKitChange
      summary: Put a new kit in force, and end the old one
      description: The server restarts meanwhile. Repeat the request after a 202 or a lost connection.
      x-role: operator
      requestBody: { $ref: "#/components/requestBodies/Kit" }
      responses:
        2XX:
          description: 200 once it is done, and 202 until then
          content:
            application/json:
              schema:
                type: object
                required: [done]
                properties: { done: { type: boolean }, waiting: { type: string } }
        default: { $ref: "#/components/responses/Refusal" }

  /session:
    get:
      operationId: getSession
      summary: Whose token this is
      x-role: monitor
      responses:
        "200":
          description: The token
          content:
            application/json:
              schema:
                type: object
                required: [name, role, site]
                properties: { name: { type: string }, role: { type: string }, site: { type: string } }
        default: { $ref: "#/components/responses/Refusal" }
    post:
      operationId: signIn
      summary: Sign a browser in with an operator's token, or the kit
      security: []
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: object, properties: { token: { type: string }, kit: { type: string } } }
      responses:
        "204": { description: The answer sets a cookie }
        default: { $ref: "#/components/responses/Refusal" }
    delete:
      operationId: signOut
      summary: Sign a browser out
      security: []
      responses:
        "204": { description: The cookie is cleared }
        default: { $ref: "#/components/responses/Refusal" }

components:
  securitySchemes:
    token: { type: http, scheme: bearer, description: From `lifeboat token`. }

  parameters:
    partial:
      name: partial
      in: query
      description: Answer with what there is, even in a rebuild or with gaps.
      schema: { type: boolean }
    complete:
      name: complete
      in: query
      description: Do not take an early answer, or one for which only the charts in use have been read.
      schema: { type: boolean }
    last:
      name: last
      in: query
      description: Keep only so many lines of the timeline.
      schema: { type: integer, minimum: 0 }

  requestBodies:
    Phone:
      required: true
      content:
        application/json: { schema: { type: object, required: [phone], properties: { phone: { type: string } } } }
    Kit:
      required: true
      content:
        application/json:
          schema: { type: object, required: [kit], properties: { kit: { type: string, description: Its text. } } }

  responses:
    Refusal:
      description: The request was refused. After a 503, send it again.
      content:
        application/json:
          schema:
            type: object
            required: [error]
            properties:
              error: { type: string, description: "The cause, in words." }
              detail: { $ref: "#/components/schemas/Object" }
    Done: { description: "It is in force, and three phones hold it." }
    Pending:
      description: It is in force, but not yet safe.
      content:
        application/json:
          schema: { type: object, required: [pending], properties: { pending: { $ref: "#/components/schemas/Texts" } } }
    Chart:
      description: The chart
      content: { application/json: { schema: { $ref: "#/components/schemas/Chart" } } }

  schemas:
    Object: { type: object, additionalProperties: true }
    Texts: { type: array, nullable: true, items: { type: string } }

    Entity:
      type: object
      description: Something that has a chart.
      required: [type, key]
      properties:
        type: { type: string, example: patient }
        key: { type: string, example: P-104 }

    Standing:
      type: object
      required: [state, missing]
      properties:
        state: { type: string, enum: [rebuilding, gaps, caught-up, whole] }
        missing: { type: integer, description: Entries that are known to exist and are not here. }
        unheard: { $ref: "#/components/schemas/Texts" }
        except: { $ref: "#/components/schemas/Texts" }
        as_of: { type: string, format: date-time }
        stale: { type: boolean }

    Marked:
      type: object
      required: [standing, partial]
      properties:
        standing: { $ref: "#/components/schemas/Standing" }
        partial: { type: boolean, description: Something is known or feared to be missing. }

    Write:
      type: object
      required: [type, key, kind, body]
      properties:
        type: { type: string, example: patient }
        key: { type: string, example: P-104 }
        also: { type: array, items: { $ref: "#/components/schemas/Entity" } }
        kind: { type: string, example: allergy }
        body: { $ref: "#/components/schemas/Object" }

    Receipt:
      type: object
      required: [id, position, state, copies, done]
      properties:
        id: { type: string }
        position: { type: string }
        state: { type: string, enum: [stamped, safe] }
        copies: { type: integer, description: How many phones hold it. }
        done: { type: boolean }
        read_as:
          type: object
          description: The fields that a FHIR body was translated into. An order has `unread_timing` if its timing was not understood.

    Change:
      allOf:
        - $ref: "#/components/schemas/Write"
        - type: object
          required: [id, author, position, time, stamped]
          properties:
            id: { type: string }
            author: { type: string, description: The phone's name. }
            position: { type: string }
            time: { type: integer, format: int64, description: The author's clock. }
            stamped: { type: integer, format: int64, description: The server's clock. }
            author_ward: { type: string, description: The ward in which its phone was enrolled. }
            author_copied: { type: boolean, description: Its phone has been on more than one device. }
            seen: { $ref: "#/components/schemas/Object" }

    Record:
      type: object
      description: A line of a chart.
      required: [id, kind, entities, time, author, text]
      properties:
        id: { type: string }
        position: { type: string }
        kind: { type: string }
        entities: { type: array, items: { $ref: "#/components/schemas/Entity" } }
        time: { type: integer, format: int64 }
        author: { type: string }
        text: { type: string }
        body: { $ref: "#/components/schemas/Object" }
        struck: { type: boolean, description: A correction has struck it out. }
        missing: { type: boolean, description: "It is known to exist, and has not arrived." }

    Records: { type: array, nullable: true, items: { $ref: "#/components/schemas/Record" } }

    Alerts:
      type: array
      nullable: true
      items:
        type: object
        required: [id, kind, entity, text, time, acknowledged]
        properties:
          id: { type: string }
          kind: { type: string }
          entity: { $ref: "#/components/schemas/Entity" }
          text: { type: string }
          time: { type: integer, format: int64 }
          events: { $ref: "#/components/schemas/Texts" }
          acknowledged: { type: boolean }
          remedy: { type: string }

    Summary:
      type: object
      description: Who a patient is, and how they stand.
      required: [key, triage, place, allergies, alerts, records, missing]
      properties:
        key: { type: string }
        keys: { $ref: "#/components/schemas/Texts" }
        name: { type: string }
        alias: { type: string }
        sex: { type: string }
        age: { type: string }
        born: { type: string }
        blood_group: { type: string }
        complaint: { type: string }
        triage:
          type: object
          properties: { scheme: { type: string }, category: { type: string }, disputed: { type: boolean } }
        place: { type: object, properties: { ward: { type: string }, bed: { type: string } } }
        allergies:
          type: array
          nullable: true
          items:
            type: object
            required: [substance]
            properties: { substance: { type: string }, reaction: { type: string } }
        flag:
          type: object
          description: The early warning score, if it says that the patient should be seen.
          required: [name, points, level, at]
          properties:
            name: { type: string }
            points: { type: integer }
            level: { type: string, enum: [medium, high] }
            at: { type: integer, format: int64, description: When the newest reading was taken. }
            causes:
              type: array
              items: { type: object, properties: { sign: { type: string }, value: { type: number }, at: { type: integer, format: int64 } } }
            unread:
              type: array
              description: The latest readings that were not understood. Each flags the patient.
              items: { type: object, properties: { sign: { type: string }, written: { type: string }, at: { type: integer, format: int64 } } }
            partial: { type: boolean, description: A sign that the score takes is unread or has not been measured. }
            age_unknown: { type: boolean }
            age_unread: { type: boolean, description: "The age was not understood, so there are no points." }
        no_known_allergies: { type: boolean }
        due: { type: array, items: { $ref: "#/components/schemas/Due" } }
        due_unknown: { type: array, description: Doses that may have been given already., items: { $ref: "#/components/schemas/Due" } }
        running: { type: array, description: The infusions that are running., items: { type: string } }
        unfiled_doses:
          type: array
          description: Doses that could be under several orders. A `filing` record says which.
          items:
            type: object
            required: [id, text, orders]
            properties:
              id: { type: string }
              text: { type: string }
              orders: { type: array, items: { type: object, properties: { id: { type: string }, text: { type: string } } } }
        claimed: { $ref: "#/components/schemas/Texts" }
        claimed_beds: { type: array, items: { type: object, properties: { ward: { type: string }, bed: { type: string } } } }
        discharged: { type: string, description: How the latest stay ended. A patient with `to_sort` is on the board all the same. }
        stay: { type: string, description: Names the latest stay. Give it as a record's `stay` to file the record there. }
        stays:
          type: array
          items:
            type: object
            required: [id, arrived]
            properties:
              id: { type: string }
              arrived: { type: integer, format: int64 }
              left: { type: integer, format: int64 }
              outcome: { type: string }
              to: { type: string }
              unconfirmed: { type: boolean, description: Records leave its start or its end in doubt. }
        to_sort:
          type: array
          description: Records that could be of either of two stays. A `filing` of the `records` into `earlier` or `later` says which.
          items:
            type: object
            required: [records, text, earlier, later]
            properties:
              records: { $ref: "#/components/schemas/Texts" }
              text: { type: string }
              earlier: { type: string }
              later: { type: string }
        merged_into: { type: string }
        alerts: { $ref: "#/components/schemas/Alerts" }
        more_alerts: { type: integer }
        records: { type: integer }
        missing: { type: integer }
        standing: { $ref: "#/components/schemas/RowStanding" }

    RowStanding:
      type: object
      description: On a row of a list, the standing of that row's own chart.
      required: [state, missing, may_lack]
      properties:
        state: { type: string }
        missing: { type: integer }
        may_lack: { type: boolean }

    Patient:
      allOf:
        - $ref: "#/components/schemas/Summary"
        - type: object
          properties:
            orders:
              type: array
              nullable: true
              items: { $ref: "#/components/schemas/Order" }
            doses: { type: array, nullable: true, items: { $ref: "#/components/schemas/Object" } }
            vitals: { $ref: "#/components/schemas/Record" }
            report_items: { $ref: "#/components/schemas/Texts" }
            surgeries: { $ref: "#/components/schemas/Records" }
            transfusions: { $ref: "#/components/schemas/Records" }

    Due:
      type: object
      description: The next dose of one order.
      required: [drug, at]
      properties:
        drug: { type: string }
        at: { type: integer, format: int64 }
        until: { type: integer, format: int64, description: The order's end. After it the dose is no longer wanted. }
        allergy: { type: string }
        why: { type: string, description: As an order's `unknown_why`. }
        ask: { $ref: "#/components/schemas/Texts" }

    Order:
      type: object
      required: [id, drug, shape, text, due_state]
      properties:
        id: { type: string }
        drug: { type: string }
        text: { type: string }
        shape: { type: string, enum: [once, scheduled, as_needed, infusion, unknown] }
        dose: { type: string }
        route: { type: string }
        every_h: { type: number }
        min_every_h: { type: number }
        max_daily: { type: string }
        indication: { type: string }
        remarks: { type: string, description: What else a FHIR order tells whoever gives it. }
        rate: { type: string }
        unread_every: { type: string, description: A timing that was not understood. }
        starts_at: { type: integer, format: int64 }
        ends_at: { type: integer, format: int64, description: No dose is wanted from then on. Compare it with the time. }
        stopped: { type: boolean }
        lapsed: { type: boolean, description: It ended with its stay. }
        completed: { type: boolean }
        on_hold: { type: boolean }
        unchecked: { type: boolean, description: Its drug is not in the site's table. }
        allergy: { type: string, description: The substances of the allergies that it matches. }
        last_dose: { type: integer, format: int64 }
        due: { type: integer, description: "The next dose's slot, which that dose gives as its `due`." }
        due_state: { type: string, enum: ["yes", "no", unknown], description: "`yes` means from `due_at` on." }
        due_at: { type: integer, format: int64 }
        doses_unknown: { type: boolean, description: It may have a later dose than the chart shows. }
        unknown_why: { type: string, enum: [lost, rebuilding, unheard, offline, unfiled, parted, timing, clock] }
        ask: { type: array, items: { type: string }, description: The first three silent phones that may hold such a dose. }
        expected_at: { type: integer, format: int64, description: When it would be due if it has no later dose. }
        not_before: { type: integer, format: int64, description: When an as-needed order next allows a dose. }
        recent_doses: { type: array, items: { $ref: "#/components/schemas/Object" } }
        running_since: { type: integer, format: int64 }
        running_rate: { type: string }

    DrugTable:
      type: object
      required: [table]
      properties:
        table: { type: string }
        gaps:
          type: array
          items: { type: string }
          description: What the forms cannot check until the table is completed. It is ignored when a table is set.

    ReportItems: { type: object, required: [table], properties: { table: { type: string } } }

    ReportRows:
      type: array
      items:
        type: object
        required: [code, group, label, counts, total, patients]
        properties:
          code: { type: string }
          group: { type: string }
          label: { type: string }
          counts: { type: array, items: { type: integer } }
          total: { type: integer }
          patients:
            type: array
            items:
              type: object
              properties:
                key: { type: string }
                name: { type: string }
                age_band: { type: integer }
                record: { type: string }
                at: { type: integer, format: int64 }

    ReferralLetter:
      type: object
      properties:
        to: { type: string }
        reason: { type: string }
        transport: { type: string, description: What the patient needs on the way. }
        contact: { type: string, description: At the sending site. }
        contact_there: { type: string }
        sender: { type: string }
    ReferralCover:
      allOf:
        - $ref: "#/components/schemas/ReferralLetter"
        - type: object
          required: [wristband, name, from, made, fingerprint, certified, complete]
          properties:
            wristband: { type: string }
            name: { type: string }
            from: { type: string, description: The sending site's name. }
            phone: { type: string, description: "The phone that made the file, if no server did." }
            made: { type: integer, format: int64 }
            fingerprint: { type: string, description: "Of the site's key if certified, and otherwise of the phone's." }
            certified: { type: boolean, description: A server of the sending site signed it. }
            complete: { type: boolean }
            lacks: { type: array, items: { type: string, enum: [records, unsorted, restricted, attachments] } }
            orders: { type: array, description: The orders that were open at the sender., items: { type: object, additionalProperties: true } }
    Admission:
      type: object
      required: [cover, text, offers, patient, records, new, unsafe]
      properties:
        cover: { $ref: "#/components/schemas/ReferralCover" }
        text: { type: string, description: The cover in words. }
        offers: { type: array, description: Its orders in words. None is open until staff continue it., items: { type: string } }
        patient: { type: string, description: "The wristband here, which is another if the patient has a chart here already, or somebody else has or may have the sender's." }
        notice: { type: string, description: "What staff must be told: why the wristband differs, or that a newer file is here." }
        records: { type: integer }
        new: { type: integer, description: How many of the records this site did not have. }
        unsafe: { type: integer }
        referred: { $ref: "#/components/schemas/ReferredPerson" }
        questions:
          type: array
          description: The charts that may be the patient's. With no answer, the patient is taken in apart from each, with an alert or a task.
          items: { $ref: "#/components/schemas/ReferredPerson" }
    ReferredPerson:
      type: object
      required: [wristband, allergies]
      properties:
        wristband: { type: string }
        name: { type: string }
        alias: { type: string }
        sex: { type: string }
        age: { type: string }
        born: { type: string }
        blood_group: { type: string }
        complaint: { type: string }
        allergies: { type: array, items: { type: string } }
        place: { type: object }
        arrived: { type: integer, format: int64 }
        discharged: { type: string }
        answer: { type: string, enum: [same, different, cannot_tell] }
    PatientList:
      type: object
      required: [columns, notes, patients, unsafe]
      properties:
        heading_line: { type: integer }
        columns:
          type: array
          items: { type: object, properties: { heading: { type: string }, meaning: { type: string } } }
        notes: { $ref: "#/components/schemas/Texts" }
        questions:
          type: array
          items:
            type: object
            required: [id, text, choices]
            properties: { id: { type: string }, text: { type: string }, choices: { $ref: "#/components/schemas/Texts" }, answer: { type: string } }
        ambiguous_dates: { type: boolean }
        unsafe: { type: integer }
        closed: { type: boolean }
        patients:
          type: array
          items:
            type: object
            required: [line, wristband, fields, state]
            properties:
              line: { type: integer }
              wristband: { type: string }
              fields: { type: object, additionalProperties: { type: string } }
              state: { type: string, enum: [new, imported, known, refused] }
              problem: { type: string }

    Unit:
      type: object
      description: A blood unit.
      required: [key, fate, alerts]
      properties:
        key: { type: string }
        group: { type: string }
        product: { type: string }
        expires: { type: integer, format: int64 }
        unread_expires: { type: string }
        fate: { type: string, enum: [unknown, in_stock, out, transfused, discarded] }
        holder: { type: string }
        patients: { $ref: "#/components/schemas/Texts" }
        alerts: { $ref: "#/components/schemas/Alerts" }

    Chart:
      allOf:
        - $ref: "#/components/schemas/Entity"
        - $ref: "#/components/schemas/Marked"
        - type: object
          required: [lacks, fingerprint, records, timeline]
          properties:
            lacks: { type: string, description: A sentence for staff. }
            early: { $ref: "#/components/schemas/Object" }
            fingerprint: { type: string }
            records: { type: integer }
            patient: { $ref: "#/components/schemas/Patient" }
            unit: { $ref: "#/components/schemas/Unit" }
            timeline: { $ref: "#/components/schemas/Records" }

    Status:
      type: object
      additionalProperties: true
      required: [state, events, role]
      properties:
        state: { type: string }
        role: { type: object, additionalProperties: true, properties: { spare: { type: boolean }, locked: { type: boolean }, key_on_disk: { type: boolean } } }
        site: { type: string }
        events: { type: integer }
        missing: { type: integer }
        unsafe: { type: integer }
        fingerprint: { type: string }
        unheard: { $ref: "#/components/schemas/Texts" }
        except: { $ref: "#/components/schemas/Texts" }
        pending: { $ref: "#/components/schemas/Texts" }
        phones:
          type: array
          nullable: true
          items:
            type: object
            required: [name, online]
            properties:
              name: { type: string }
              ward: { type: string }
              role: { $ref: "#/components/schemas/PhoneRole" }
              online: { type: boolean }
              heard: { type: boolean }
              no_room: { type: boolean }
              revoked: { type: boolean }
              retiring: { type: boolean }
              retired: { type: boolean }
              written_off: { type: boolean }
              last_contact: { type: string, format: date-time }

    CheckedArchive:
      type: object
      required: [at, entries]
      properties:
        at: { type: string, format: date-time }
        entries: { type: integer }
        checkpoint: { type: string, description: The text that an outsider checks the archive against. }

    Link:
      type: object
      required: [url, qr_png]
      properties:
        url: { type: string }
        qr_png: { type: string, format: byte }
        id: { type: string, description: Only of a join link. }

    Invitee:
      type: object
      required: [name]
      properties:
        name: { type: string }
        ward: { type: string }
        override: { type: boolean }
        role: { $ref: "#/components/schemas/PhoneRole" }

    PhoneRole: { type: string, enum: [carer, reader, holder] }

    Carers:
      type: object
      required: [carers]
      properties:
        carers:
          type: array
          items:
            type: object
            required: [name]
            properties:
              name: { type: string }
              pin: { type: string, description: "4 to 12 digits. If a request has none, one is drawn." }
        new_pins: { type: boolean, description: "In a request: replace the PINs of these carers, who are on the roster already." }
        unchanged: { type: array, items: { type: string }, description: "In an answer: those who were on the roster already, and keep their PINs." }
