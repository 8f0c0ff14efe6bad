openapi: 3.1.0
info:
  title: Orthant
  version: 0.5.0
  description: >-
    Exact counts of set expressions over user IDs. Every node serves every operation. `x-role` names the role that an
    operation needs when authentication is on. Unknown and repeated fields are refused, and a null field counts as absent.
    The header `Orthant-Cluster` of a response has the node's cluster ID; a request that has another ID in it gets 421.
    After a recovery, that response lists the replaced IDs in `Orthant-Previous-Clusters`, separated by commas.
servers:
  - url: http://127.0.0.1:7700
security:
  - token: []
  - {}

# Code generators misread `oneOf`, `properties` beside `allOf`, and bodies without a schema. They give equal schemas
# one name unless a `title` differs. See journal/generated-clients.md.
paths:
  /v1/count:
    post:
      operationId: count
      tags: [Queries]
      summary: Count the users that match an expression
      x-role: count
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/ReportFields"
                - type: object
                  required: [expression]
                  properties:
                    expression: { $ref: "#/components/schemas/Expression" }
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Count" }
            text/csv:
              schema: { type: string }
        default: { $ref: "#/components/responses/Problem" }
    get:
      operationId: countByUrl
      tags: [Queries]
      summary: The same as the POST, for a spreadsheet or a BI tool
      x-role: count
      parameters:
        - { name: expression, in: query, required: true, schema: { type: string } }
        - $ref: "#/components/parameters/Format"
        - $ref: "#/components/parameters/Today"
        - $ref: "#/components/parameters/FromId"
        - $ref: "#/components/parameters/ToId"
        - $ref: "#/components/parameters/AllowUnknownTags"
        - $ref: "#/components/parameters/TimeoutMs"
        - $ref: "#/components/parameters/IdsAsStrings"
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Count" }
            text/csv:
              schema: { type: string }
        default: { $ref: "#/components/responses/Problem" }

  /v1/explain:
    post:
      operationId: explainCount
      tags: [Queries]
      summary: Show the tags that an expression matches, and the estimated cost and the class of its count
      x-role: count
      requestBody:
        required: true
        content:
          application/json:
            schema:
              title: ExplainCountRequest
              allOf:
                - $ref: "#/components/schemas/QueryFields"
                - type: object
                  required: [expression]
                  properties:
                    expression: { $ref: "#/components/schemas/Expression" }
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Explanation" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/counts:
    post:
      operationId: countAll
      tags: [Queries]
      summary: Count several expressions on the same version of each range
      x-role: count
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/ReportFields"
                - type: object
                  required: [expressions]
                  properties:
                    expressions: { type: array, maxItems: 1024, items: { $ref: "#/components/schemas/Expression" } }
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Counts" }
            text/csv:
              schema: { type: string }
        default: { $ref: "#/components/responses/Problem" }
    get:
      operationId: countAllByUrl
      tags: [Queries]
      summary: The same as the POST, for a spreadsheet or a BI tool
      x-role: count
      parameters:
        - { name: expressions, in: query, required: true, schema: { type: array, items: { type: string } } }
        - $ref: "#/components/parameters/Format"
        - $ref: "#/components/parameters/Today"
        - $ref: "#/components/parameters/FromId"
        - $ref: "#/components/parameters/ToId"
        - $ref: "#/components/parameters/AllowUnknownTags"
        - $ref: "#/components/parameters/TimeoutMs"
        - $ref: "#/components/parameters/IdsAsStrings"
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Counts" }
            text/csv:
              schema: { type: string }
        default: { $ref: "#/components/responses/Problem" }

  /v1/overlap:
    post:
      operationId: getOverlap
      tags: [Queries]
      summary: Count the pairwise intersections of expressions
      x-role: count
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/ReportFields"
                - type: object
                  required: [expressions]
                  properties:
                    expressions: { type: array, maxItems: 64, items: { $ref: "#/components/schemas/Expression" } }
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Overlap" }
            text/csv:
              schema: { type: string }
        default: { $ref: "#/components/responses/Problem" }
    get:
      operationId: getOverlapByUrl
      tags: [Queries]
      summary: The same as the POST, for a spreadsheet or a BI tool
      x-role: count
      parameters:
        - { name: expressions, in: query, required: true, schema: { type: array, items: { type: string } } }
        - $ref: "#/components/parameters/Format"
        - $ref: "#/components/parameters/Today"
        - $ref: "#/components/parameters/FromId"
        - $ref: "#/components/parameters/ToId"
        - $ref: "#/components/parameters/AllowUnknownTags"
        - $ref: "#/components/parameters/TimeoutMs"
        - $ref: "#/components/parameters/IdsAsStrings"
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Overlap" }
            text/csv:
              schema: { type: string }
        default: { $ref: "#/components/responses/Problem" }

  /v1/breakdown:
    post:
      operationId: getBreakdown
      tags: [Queries]
      summary: Count an audience's users in each tag, largest first, ties by name
      description: Covers the tags with `prefix`, or those in `tags`, or all tags if neither is given.
      x-role: count
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/ReportFields"
                - type: object
                  required: [expression]
                  properties:
                    expression: { $ref: "#/components/schemas/Expression" }
                    prefix: { type: string }
                    tags: { type: [array, "null"], maxItems: 100000, items: { $ref: "#/components/schemas/Tag" } }
                    top: { type: integer, minimum: 1 }
                    base: { type: string, description: An expression. Gives each tag its `base_count` and `index`. }
                    sort: { type: string, enum: [count, index], description: "With `index`, the default base is ALL." }
                    min_count: { type: integer, format: int64, minimum: 0, description: Omits the tags with fewer users of the audience. }
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Breakdown" }
            text/csv:
              schema: { type: string }
        default: { $ref: "#/components/responses/Problem" }
    get:
      operationId: getBreakdownByUrl
      tags: [Queries]
      summary: The same as the POST, for a spreadsheet or a BI tool
      x-role: count
      parameters:
        - { name: expression, in: query, required: true, schema: { type: string } }
        - { name: prefix, in: query, schema: { type: string } }
        - { name: tags, in: query, schema: { type: array, items: { type: string } } }
        - { name: top, in: query, schema: { type: integer, minimum: 1 } }
        - { name: base, in: query, schema: { type: string } }
        - { name: sort, in: query, schema: { type: string, enum: [count, index] } }
        - { name: min_count, in: query, schema: { type: integer, minimum: 0 } }
        - $ref: "#/components/parameters/Format"
        - $ref: "#/components/parameters/Today"
        - $ref: "#/components/parameters/FromId"
        - $ref: "#/components/parameters/ToId"
        - $ref: "#/components/parameters/AllowUnknownTags"
        - $ref: "#/components/parameters/TimeoutMs"
        - $ref: "#/components/parameters/IdsAsStrings"
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Breakdown" }
            text/csv:
              schema: { type: string }
        default: { $ref: "#/components/responses/Problem" }

  /v1/aggregate:
    post:
      operationId: getAggregate
      tags: [Queries]
      summary: Summarize the values of an audience's users
      x-role: count
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/ReportFields"
                - type: object
                  required: [expression, value]
                  properties:
                    expression: { $ref: "#/components/schemas/Expression" }
                    value: { type: string, description: "A tag or a `SUM(...)`, as in an expression." }
                    bounds: { type: array, maxItems: 200, items: { type: [number, string] }, description: The ascending bounds of a histogram. }
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Aggregate" }
            text/csv:
              schema: { type: string }
        default: { $ref: "#/components/responses/Problem" }
    get:
      operationId: getAggregateByUrl
      tags: [Queries]
      summary: The same as the POST, for a spreadsheet or a BI tool
      x-role: count
      parameters:
        - { name: expression, in: query, required: true, schema: { type: string } }
        - { name: value, in: query, required: true, schema: { type: string } }
        - { name: bounds, in: query, schema: { type: array, items: { type: string } } }
        - $ref: "#/components/parameters/Format"
        - $ref: "#/components/parameters/Today"
        - $ref: "#/components/parameters/FromId"
        - $ref: "#/components/parameters/ToId"
        - $ref: "#/components/parameters/AllowUnknownTags"
        - $ref: "#/components/parameters/TimeoutMs"
        - $ref: "#/components/parameters/IdsAsStrings"
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Aggregate" }
            text/csv:
              schema: { type: string }
        default: { $ref: "#/components/responses/Problem" }

  /v1/crosstab:
    post:
      operationId: getCrosstab
      tags: [Queries]
      summary: Count an audience's users in each cell of two or three dimensions
      x-role: count
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/ReportFields"
                - type: object
                  required: [expression, dimensions]
                  properties:
                    expression: { $ref: "#/components/schemas/Expression" }
                    dimensions: { type: array, minItems: 2, maxItems: 3, items: { $ref: "#/components/schemas/Dimension" } }
                    value: { type: string, description: "A tag or a `SUM(...)`, as in an expression." }
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Crosstab" }
            text/csv:
              schema: { type: string }
        default: { $ref: "#/components/responses/Problem" }
    get:
      operationId: getCrosstabByUrl
      tags: [Queries]
      summary: The same as the POST, for a spreadsheet or a BI tool
      x-role: count
      parameters:
        - { name: expression, in: query, required: true, schema: { type: string } }
        - { name: dimensions, in: query, required: true, description: "Each is a prefix followed by `*`, or expressions between semicolons.", schema: { type: array, items: { type: string } } }
        - { name: value, in: query, schema: { type: string } }
        - $ref: "#/components/parameters/Format"
        - $ref: "#/components/parameters/Today"
        - $ref: "#/components/parameters/FromId"
        - $ref: "#/components/parameters/ToId"
        - $ref: "#/components/parameters/AllowUnknownTags"
        - $ref: "#/components/parameters/TimeoutMs"
        - $ref: "#/components/parameters/IdsAsStrings"
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Crosstab" }
            text/csv:
              schema: { type: string }
        default: { $ref: "#/components/responses/Problem" }

  /v1/users/lookup:
    post:
      operationId: lookUpUser
      tags: [Queries]
      summary: Return one user's tags and values, and which operands of an expression it matches
      x-role: export
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/CommonFields"
                - type: object
                  required: [user_id]
                  properties:
                    user_id: { $ref: "#/components/schemas/UserId" }
                    prefix: { type: string }
                    expression: { $ref: "#/components/schemas/Expression" }
                    allow_unknown_tags: { type: boolean, default: false }
                    today: { $ref: "#/components/schemas/Today" }
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/User" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/tags:
    get:
      operationId: listTags
      tags: [Queries]
      summary: List tags and their sizes, by name
      x-role: count
      parameters:
        - { name: prefix, in: query, schema: { type: string } }
        - { name: from_tag, in: query, description: The previous `next_tag`., schema: { type: string } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 100000, default: 1000 } }
        - $ref: "#/components/parameters/FromId"
        - $ref: "#/components/parameters/ToId"
        - $ref: "#/components/parameters/AllowUnknownTags"
        - $ref: "#/components/parameters/TimeoutMs"
        - $ref: "#/components/parameters/IdsAsStrings"
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Tags" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/users:
    post:
      operationId: listUsers
      tags: [Exports]
      summary: List one page of user IDs, ascending
      description: Pass `next_id` as `from_id` until it is null. Each page is its own query.
      x-role: export
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/QueryFields"
                - type: object
                  required: [expression]
                  properties:
                    expression: { $ref: "#/components/schemas/Expression" }
                    limit: { type: integer, minimum: 1, maximum: 1000000, default: 1000 }
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Users" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/export:
    post:
      operationId: exportUsers
      tags: [Exports]
      summary: Stream all user IDs of an audience
      description: A stream that fails midway ends before its `Content-Length`, or without its last chunk. `timeout_ms` limits the wait for each range.
      x-role: export
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/QueryFields"
                - type: object
                  required: [expression]
                  properties:
                    expression: { $ref: "#/components/schemas/Expression" }
                    format: { type: string, enum: [text, roaring64], default: text }
                    version:
                      type: string
                      description: From the plan of the same expression. If one of its tags was saved, replaced or dropped since, or one of its definitions changed, the export fails with 409. It also sets `today`.
                    end_marker:
                      type: boolean
                      default: false
                      description: Appends a tab, `end of export` and a line feed to a complete export, in either format. Text is then chunked, and starts sooner.
      responses:
        "200":
          description: One ID per line, ascending, or the 64-bit portable Roaring format.
          headers:
            Orthant-Today:
              schema: { $ref: "#/components/schemas/Today" }
            Orthant-Unverified-Tags:
              description: The `unverified_tags`, percent-encoded and separated by commas.
              schema: { type: string }
          content:
            application/octet-stream:
              schema: { type: string, format: binary }
            text/plain:
              schema: { type: string, format: binary }
        default: { $ref: "#/components/responses/Problem" }

  /v1/export/plan:
    post:
      operationId: planExport
      tags: [Exports]
      summary: List the ranges of an audience and the nodes that store them
      description: Fetch each part from one of its `urls` with `/v1/export`, the part's bounds, the plan's `version` and `allow_unknown_tags`.
      x-role: export
      requestBody:
        required: true
        content:
          application/json:
            schema:
              title: PlanExportRequest
              allOf:
                - $ref: "#/components/schemas/QueryFields"
                - type: object
                  required: [expression]
                  properties:
                    expression: { $ref: "#/components/schemas/Expression" }
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/ExportPlan" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/updates:
    post:
      operationId: applyUpdates
      tags: [Writes]
      summary: Change the members of tags and their values, or delete users
      description: Up to 1,000,000 pairs and 64 MiB. Validated whole, applied in order, atomic within each range.
      x-role: write
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/WriteFields"
                - type: object
                  required: [updates]
                  properties:
                    updates: { type: array, items: { $ref: "#/components/schemas/Update" } }
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/UpdateCount" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/import:
    post:
      operationId: importData
      tags: [Writes]
      summary: Stream bulk data in, gzipped or not
      x-role: write
      parameters:
        - { name: format, in: query, required: true, schema: { type: string, enum: [csv, parts, ids, roaring32, roaring64, bundle] } }
        - { name: tag, in: query, schema: { $ref: "#/components/schemas/Tag" } }
        - { name: mode, in: query, schema: { type: string, enum: [add, replace], default: add } }
        - name: prefix
          in: query
          description: With `mode=replace`, the input names its tags, and becomes the whole content of the tags with this prefix.
          schema: { type: string, minLength: 1 }
        - name: from_tag
          in: query
          description: Limits `prefix` to the tags from this name on, by code point.
          schema: { type: string }
        - name: to_tag
          in: query
          description: Limits `prefix` to the tags before this name.
          schema: { type: string }
        - name: replace_id
          in: query
          description: With `prefix`, the `replace_id` of the response for its first part. The request gets 409 if another replace of the prefix has begun since.
          schema: { type: integer, format: int64, minimum: 0 }
        - name: id_column
          in: query
          description: The column of a table that holds the user IDs. Without it, that is `user_id`, and a list for one `tag` needs no header.
          schema: { type: string }
        - name: tag_columns
          in: query
          description: Comma-separated columns of a table. Each of their values becomes the tag `column:value`.
          schema: { type: string }
        - name: value_columns
          in: query
          description: Comma-separated columns of a table. Each is a tag whose values are its cells, and an empty cell removes the user.
          schema: { type: string }
        - name: upsert
          in: query
          description: Also removes each row's user from the other tags of `tag_columns`.
          schema: { type: boolean, default: false }
        - name: list_separator
          in: query
          description: Splits the cells of `tag_columns` into several tags.
          schema: { type: string }
        - name: tag_template
          in: query
          description: Builds each row's tag from `{column}` and `{column:date}`.
          schema: { type: string }
        - name: sum_column
          in: query
          description: With `tag_template`, a member's value is the sum of this column. A tag with members needs `mode=replace` or `increment_id`.
          schema: { type: string }
        - name: count_rows
          in: query
          description: Like `sum_column`, with the number of rows.
          schema: { type: boolean, default: false }
        - name: time_zone
          in: query
          description: The zone of `:date`, instead of the cluster's.
          schema: { type: string }
        - name: increment_id
          in: query
          description: Adds the sums to the existing values. For a day, imports of one input with the same ID apply once together, and other sums with it get 409.
          schema: { type: string }
        - name: allow_shrink
          in: query
          description: Lets `mode=replace` leave the tag, a tag column or the prefix with less than half of its pairs.
          schema: { type: boolean, default: false }
        - name: allow_mixed_ids
          in: query
          description: Accepts a few string IDs that lack the shape of all others, such as a name among UUIDs.
          schema: { type: boolean, default: false }
        - name: allow_empty
          in: query
          description: Like `allow_shrink`, and also accepts an input that adds no user.
          schema: { type: boolean, default: false }
        - { name: producer_id, in: query, schema: { type: string } }
        - name: sequence
          in: query
          description: Higher for each attempt, so that a delayed part of an earlier one cannot apply after it.
          schema: { type: integer, minimum: 0, maximum: 2147483647 }
        - $ref: "#/components/parameters/TimeoutMs"
        - $ref: "#/components/parameters/IdsAsStrings"
      requestBody:
        required: true
        content:
          application/octet-stream:
            schema: { type: string, format: binary }
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/ImportResult" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/tags/save:
    post:
      operationId: saveTag
      tags: [Writes]
      summary: Replace a tag's members with an audience
      x-role: write
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/WriteFields"
                - type: object
                  required: [tag, expression]
                  properties:
                    tag: { $ref: "#/components/schemas/Tag" }
                    expression: { $ref: "#/components/schemas/Expression" }
                    allow_unknown_tags: { type: boolean, default: false }
                    today: { $ref: "#/components/schemas/Today" }
                    if_absent: { type: boolean, default: false, description: Respond with 409 if the tag exists. }
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Count" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/definitions:
    get:
      operationId: listDefinitions
      tags: [Definitions]
      summary: List the definitions by name
      x-role: count
      parameters:
        - { name: prefix, in: query, schema: { type: string } }
        - $ref: "#/components/parameters/TimeoutMs"
        - $ref: "#/components/parameters/IdsAsStrings"
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Definitions" }
        default: { $ref: "#/components/responses/Problem" }
    post:
      operationId: putDefinition
      tags: [Definitions]
      summary: Create or replace the definition that expressions use as `@name`
      x-role: write
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/WriteFields"
                - type: object
                  required: [name, expression]
                  properties:
                    name: { $ref: "#/components/schemas/Tag" }
                    expression: { $ref: "#/components/schemas/Expression" }
                    description: { type: string, maxLength: 2000, description: "If absent, an existing definition keeps its own." }
                    allow_unknown_tags: { type: boolean, default: false }
                    if_absent: { type: boolean, default: false, description: Respond with 409 if the definition exists. }
                    if_expression: { type: string, description: Respond with 409 unless the definition exists with exactly this expression. }
                    if_description: { type: string, description: Respond with 409 unless the definition exists with exactly this description. }
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/DefinitionCheck" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/definitions/delete:
    post:
      operationId: deleteDefinition
      tags: [Definitions]
      summary: Delete a definition that no other uses
      x-role: write
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/WriteFields"
                - type: object
                  required: [name]
                  properties:
                    name: { $ref: "#/components/schemas/Tag" }
                    if_expression: { type: string, description: Respond with 409 unless the definition exists with exactly this expression. }
                    if_description: { type: string, description: Respond with 409 unless the definition exists with exactly this description. }
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/time-zone:
    get:
      operationId: getTimeZone
      tags: [Definitions]
      summary: Return the time zone of relative dates, and the date there
      x-role: count
      parameters:
        - $ref: "#/components/parameters/TimeoutMs"
        - $ref: "#/components/parameters/IdsAsStrings"
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/TimeZone" }
        default: { $ref: "#/components/responses/Problem" }
    post:
      operationId: setTimeZone
      tags: [Definitions]
      summary: Set the time zone of relative dates
      x-role: admin
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/WriteFields"
                - type: object
                  required: [time_zone]
                  properties:
                    time_zone: { type: string, examples: [Europe/Berlin] }
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/tags/drop:
    post:
      operationId: dropTag
      tags: [Writes]
      summary: Drop tags, given exactly one of tag, tags and prefix
      x-role: write
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/WriteFields"
                - type: object
                  properties:
                    tag: { $ref: "#/components/schemas/Tag" }
                    tags: { type: [array, "null"], maxItems: 4000, items: { $ref: "#/components/schemas/Tag" } }
                    prefix: { type: string, minLength: 1 }
      responses:
        "200":
          description: The number of tags that existed; 0 for a retry of a committed drop.
          content:
            application/json:
              schema:
                type: object
                required: [dropped_count]
                properties:
                  dropped_count: { $ref: "#/components/schemas/Size" }
                  repeated: { type: boolean, description: Present if another attempt has committed the drop. }
        default: { $ref: "#/components/responses/Problem" }

  /v1/users/delete:
    post:
      operationId: deleteUsers
      tags: [Writes]
      summary: Delete users from every tag and from ALL
      x-role: write
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/WriteFields"
                - type: object
                  required: [user_ids]
                  properties:
                    user_ids: { type: array, maxItems: 1000000, items: { $ref: "#/components/schemas/UserId" } }
                    suppress: { type: boolean, default: false, description: Also ignore every later add of these users. }
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Deletions" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/users/unsuppress:
    post:
      operationId: unsuppressUsers
      tags: [Writes]
      summary: Let suppressed users be added again
      x-role: write
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/WriteFields"
                - type: object
                  required: [user_ids]
                  properties:
                    user_ids: { type: array, maxItems: 1000000, items: { $ref: "#/components/schemas/UserId" } }
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Unsuppressions" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/users/unknown:
    post:
      operationId: findUnknownUsers
      tags: [Writes]
      summary: Find the IDs that match no known user, and change nothing
      x-role: write
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/CommonFields"
                - type: object
                  required: [user_ids]
                  properties:
                    user_ids: { type: array, maxItems: 1000000, items: { $ref: "#/components/schemas/UserId" } }
                    omit_suppressed: { type: boolean, default: false, description: "Omits suppressed users, which an advance of a stream skips." }
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/UnknownUsers" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/streams:
    post:
      operationId: changeStreams
      tags: [Writes]
      summary: Read or change the positions of streams, atomically with updates
      description: Without `updates`, every range gets the changes. With them, the only change is an advance, which the ranges with updates get.
      x-role: write
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/CommonFields"
                - type: object
                  required: [changes]
                  properties:
                    changes: { type: array, minItems: 1, items: { $ref: "#/components/schemas/StreamChange" } }
                    updates: { type: array, items: { $ref: "#/components/schemas/Update" } }
                    from_stream: { type: string, description: "Only with reads: returns one page, from this stream on. The first page starts at the empty name." }
      responses:
        "200":
          description: The positions of the streams that were read or advanced, in the ranges that got the request.
          content:
            application/json:
              schema:
                type: object
                required: [segments]
                properties:
                  segments: { type: array, items: { $ref: "#/components/schemas/StreamSegment" } }
                  next_stream: { type: string, description: The `from_stream` of the next page. The last page has none. }
                  overflows: { $ref: "#/components/schemas/Overflows" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/ranges:
    get:
      operationId: listRanges
      tags: [Cluster]
      summary: List the ranges with their replicas and load
      x-role: count
      parameters:
        - $ref: "#/components/parameters/TimeoutMs"
        - $ref: "#/components/parameters/IdsAsStrings"
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Ranges" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/nodes:
    get:
      operationId: listNodes
      tags: [Cluster]
      summary: List the nodes
      x-role: count
      parameters:
        - { name: allow_stale, in: query, description: Skips asking the nodes while the controller is unreachable., schema: { type: boolean } }
        - $ref: "#/components/parameters/TimeoutMs"
        - $ref: "#/components/parameters/IdsAsStrings"
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Nodes" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/cluster:
    get:
      operationId: getCluster
      tags: [Cluster]
      summary: Identify the cluster
      x-role: count
      parameters:
        - $ref: "#/components/parameters/TimeoutMs"
        - $ref: "#/components/parameters/IdsAsStrings"
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                required: [cluster_id, id_type]
                properties:
                  cluster_id: { type: string, description: New after each founding. }
                  id_type: { $ref: "#/components/schemas/IdType" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/admin/init:
    post:
      operationId: initializeCluster
      tags: [Cluster]
      summary: Found a cluster, and wait until its nodes have joined
      x-role: admin
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/CommonFields"
                - type: object
                  required: [node_count]
                  properties:
                    node_count: { type: integer, minimum: 1 }
                    id_type: { $ref: "#/components/schemas/IdType", default: integer }
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/admin/split:
    post:
      operationId: splitRange
      tags: [Cluster]
      summary: Make a multiple of 65,536 a range bound
      x-role: admin
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/CommonFields"
                - type: object
                  required: [at_id]
                  properties:
                    at_id: { $ref: "#/components/schemas/Id" }
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/admin/move:
    post:
      operationId: moveReplica
      tags: [Cluster]
      summary: Move one of a range's replicas
      x-role: admin
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/FencedFields"
                - type: object
                  required: [range_id, from_node, to_node]
                  properties:
                    range_id: { type: string }
                    from_node: { type: string }
                    to_node: { type: string }
      responses:
        "200": { $ref: "#/components/responses/FencedDone" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/admin/drain:
    post:
      operationId: drainNode
      tags: [Cluster]
      summary: Move all replicas off a node
      x-role: admin
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/FencedFields"
                - type: object
                  required: [node_id]
                  properties:
                    node_id: { type: string }
      responses:
        "200": { $ref: "#/components/responses/FencedDone" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/admin/resume:
    post:
      operationId: resumeNode
      tags: [Cluster]
      summary: Let a drained node hold replicas again
      x-role: admin
      requestBody:
        required: true
        content:
          application/json:
            schema:
              title: ResumeNodeRequest
              allOf:
                - $ref: "#/components/schemas/FencedFields"
                - type: object
                  required: [node_id]
                  properties:
                    node_id: { type: string }
      responses:
        "200": { $ref: "#/components/responses/FencedDone" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/admin/remove:
    post:
      operationId: removeNode
      tags: [Cluster]
      summary: Drain a node, which may be dead, and delete it from the cluster
      x-role: admin
      requestBody:
        required: true
        content:
          application/json:
            schema:
              title: RemoveNodeRequest
              allOf:
                - $ref: "#/components/schemas/FencedFields"
                - type: object
                  required: [node_id]
                  properties:
                    node_id: { type: string }
      responses:
        "200": { $ref: "#/components/responses/FencedDone" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/admin/recover:
    post:
      operationId: recoverCluster
      tags: [Cluster]
      summary: Plan or run a recovery from the loss of a majority
      description: >-
        Needs no range to be available. Send it to a node that takes part. With `confirm`, the response follows the commit; the nodes
        then restart with the new cluster ID. Repeating the request after a failure is safe. See docs/runbook.md.
      x-role: admin
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/CommonFields"
                - type: object
                  properties:
                    exclude: { type: array, items: { type: string }, description: The nodes that cannot take part. Each can rejoin only on an empty data directory. }
                    allow_empty_ranges: { type: array, items: { type: string }, description: The IDs of the ranges that start empty because no remaining node has them. }
                    confirm: { type: boolean, default: false, description: False only returns the plan. }
      responses:
        "200":
          description: The plan.
          content:
            application/json:
              schema:
                type: object
                required: [cluster_id, node_ids, ranges, incomplete_tags]
                properties:
                  cluster_id: { type: [string, "null"], description: The new cluster ID; null without `confirm`. }
                  node_ids: { type: array, items: { type: string }, description: The nodes that take part. }
                  ranges:
                    type: array
                    items:
                      type: object
                      required: [range_id, from_id, source_node_id, replicas, complete]
                      properties:
                        range_id: { type: string }
                        from_id: { $ref: "#/components/schemas/Id" }
                        to_id: { $ref: "#/components/schemas/Id" }
                        source_node_id: { type: [string, "null"], description: The node whose replica the range continues from; null if it starts empty. }
                        replicas: { type: array, items: { type: string } }
                        complete: { type: boolean, description: "Whether the range keeps every acknowledged write, unless a disk was rolled back unnoticed." }
                  incomplete_tags: { type: array, items: { type: string }, description: "The tags, and the prefixes with `*`, whose last save, replace or drop some range lacks." }
        default: { $ref: "#/components/responses/Problem" }

  /v1/admin/safe-to-stop:
    get:
      operationId: checkSafeToStop
      tags: [Cluster]
      summary: Check whether every range keeps a majority without a node
      x-role: admin
      parameters:
        - { name: node_id, in: query, required: true, schema: { type: string } }
        - $ref: "#/components/parameters/TimeoutMs"
        - $ref: "#/components/parameters/IdsAsStrings"
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/StopSafety" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/admin/backup:
    post:
      operationId: createBackup
      tags: [Backups]
      summary: Write a backup into the nodes' backup directory
      description: Runs to its end; `timeout_ms` has no effect.
      x-role: admin
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/CommonFields"
                - type: object
                  required: [name]
                  properties:
                    name: { type: string }
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/BackupSummary" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/admin/backup/verify:
    post:
      operationId: verifyBackup
      tags: [Backups]
      summary: Check a backup's files
      description: Runs to its end; `timeout_ms` has no effect.
      x-role: admin
      requestBody:
        required: true
        content:
          application/json:
            schema:
              title: VerifyBackupRequest
              allOf:
                - $ref: "#/components/schemas/CommonFields"
                - type: object
                  required: [name]
                  properties:
                    name: { type: string }
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/BackupSummary" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/admin/backup/list:
    post:
      operationId: listBackups
      tags: [Backups]
      summary: List the backups in the backup location, and the schedule
      x-role: admin
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/CommonFields" }
      responses:
        "200":
          description: The complete backups, oldest first, and the directories without a readable manifest or one of its files.
          content:
            application/json:
              schema:
                type: object
                required: [backups, incomplete]
                properties:
                  backups: { type: array, items: { $ref: "#/components/schemas/BackupSummary" } }
                  incomplete:
                    type: array
                    items:
                      type: object
                      required: [name, detail]
                      properties:
                        name: { type: string }
                        detail: { type: string }
                  schedule:
                    type: [object, "null"]
                    required: [interval_seconds, offset_seconds, keep_count]
                    properties:
                      interval_seconds: { type: integer }
                      offset_seconds: { type: integer }
                      keep_count: { type: integer }
                      prune_from_seconds: { type: integer, description: Backups from before this Unix time stay. Absent once a request has had `keep_count`. }
        default: { $ref: "#/components/responses/Problem" }

  /v1/admin/backup/schedule:
    post:
      operationId: setBackupSchedule
      tags: [Backups]
      summary: Set the schedule of backups, or end it with a request that has none of its fields
      x-role: admin
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/FencedFields"
                - type: object
                  properties:
                    interval_seconds: { type: integer, minimum: 1 }
                    offset_seconds: { type: integer, minimum: 1, description: The intervals start this long after midnight UTC. Absent is 0. }
                    keep_count: { type: integer, minimum: 1, description: "The newest scheduled backups that are kept. If absent, a running schedule keeps its number, and a new one keeps 7 of its own and all earlier ones." }
      responses:
        "200": { $ref: "#/components/responses/FencedDone" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/admin/restore:
    post:
      operationId: restoreBackup
      tags: [Backups]
      summary: Restore a backup into an empty cluster
      description: Runs to its end; `timeout_ms` has no effect.
      x-role: admin
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/FencedFields"
                - type: object
                  required: [name]
                  properties:
                    name: { type: string }
                    skip_erasures: { type: boolean, description: Also restores the users who were erased after the backup. }
                    allow_missing_erasures: { type: boolean, description: Restores although the backup location lacks some erasures. }
                    new_data_set: { type: boolean, description: "This cluster's erasures and schedule never touch the backups of the original." }
                    take_over: { type: boolean, description: "This cluster replaces the original. With neither this nor `new_data_set`, the restore is refused if the original runs." }
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/RestoreResult" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/admin/restore/abandon:
    post:
      operationId: abandonRestore
      tags: [Backups]
      summary: End a running or interrupted restore
      description: Discards what the restore has loaded, and opens all ranges. `timeout_ms` has no effect.
      x-role: admin
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/FencedFields" }
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema:
                description: Has `outcome`, or only `fencing_token` if the request has `prepare`.
                allOf:
                  - $ref: "#/components/schemas/PreparedCommand"
                  - type: object
                    properties:
                      outcome:
                        type: string
                        enum: [abandoned, finished, no_restore]
                        description: A restore that has already opened a range is finished instead of discarded.
        default: { $ref: "#/components/responses/Problem" }

  /v1/identity:
    get:
      operationId: getIdentity
      tags: [Tokens]
      summary: Show the name and roles of the request's token
      x-role: count
      parameters:
        - $ref: "#/components/parameters/TimeoutMs"
        - $ref: "#/components/parameters/IdsAsStrings"
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Principal" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/admin/retention:
    get:
      operationId: listRetentionRules
      tags: [Writes]
      summary: List the retention rules
      x-role: admin
      parameters:
        - $ref: "#/components/parameters/TimeoutMs"
        - $ref: "#/components/parameters/IdsAsStrings"
      responses:
        "200":
          description: The rules, sorted by prefix.
          content:
            application/json:
              schema:
                type: object
                required: [rules]
                properties:
                  rules:
                    type: array
                    items:
                      type: object
                      required: [prefix, max_idle_seconds]
                      properties:
                        prefix: { type: string }
                        max_idle_seconds: { type: integer, format: int64 }
        default: { $ref: "#/components/responses/Problem" }
    post:
      operationId: setRetentionRule
      tags: [Writes]
      summary: Set or delete the rule that drops the idle tags of a prefix
      x-role: admin
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/FencedFields"
                - type: object
                  required: [prefix]
                  properties:
                    prefix: { type: string, minLength: 1 }
                    max_idle_seconds: { type: [integer, "null"], format: int64, minimum: 1, description: Null or absent deletes the rule. }
      responses:
        "200": { $ref: "#/components/responses/FencedDone" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/admin/tokens:
    get:
      operationId: listTokens
      tags: [Tokens]
      summary: List the names and roles of the tokens
      x-role: admin
      parameters:
        - $ref: "#/components/parameters/TimeoutMs"
        - $ref: "#/components/parameters/IdsAsStrings"
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Tokens" }
        default: { $ref: "#/components/responses/Problem" }
    post:
      operationId: createToken
      tags: [Tokens]
      summary: Create a token, which is shown only once
      x-role: admin
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/FencedFields"
                - type: object
                  required: [name]
                  properties:
                    name: { type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9_.@-]{0,63}$" }
                    roles: { type: array, items: { $ref: "#/components/schemas/Role" }, description: "Either these or `groups`." }
                    groups: { $ref: "#/components/schemas/Names" }
                    expires_in_seconds: { type: integer, format: int64, minimum: 1, description: By default the token does not expire. }
                    tag_prefix: { type: string, minLength: 1, description: "Limits the role write to the tags of this prefix." }
                    allow_new_users: { type: boolean, description: "Lets a token with `tag_prefix` add unknown users, which changes ALL." }
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/CreatedToken" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/admin/tokens/revoke:
    post:
      operationId: revokeToken
      tags: [Tokens]
      summary: Revoke a token
      x-role: admin
      requestBody:
        required: true
        content:
          application/json:
            schema:
              title: RevokeTokenRequest
              allOf:
                - $ref: "#/components/schemas/FencedFields"
                - type: object
                  required: [name]
                  properties:
                    name: { type: string }
      responses:
        "200":
          description: The token is revoked. Repeat the request until no node is pending.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Revocation" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/admin/groups:
    get:
      operationId: listGroups
      tags: [Tokens]
      summary: List the groups
      x-role: admin
      parameters:
        - $ref: "#/components/parameters/TimeoutMs"
        - $ref: "#/components/parameters/IdsAsStrings"
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                properties:
                  groups: { type: array, items: { $ref: "#/components/schemas/Group" } }
        default: { $ref: "#/components/responses/Problem" }
    post:
      operationId: setGroup
      tags: [Tokens]
      summary: Create or replace a group
      x-role: admin
      requestBody:
        required: true
        content:
          application/json:
            schema:
              title: SetGroupRequest
              allOf:
                - $ref: "#/components/schemas/FencedFields"
                - $ref: "#/components/schemas/Group"
      responses:
        "200":
          description: Success. Repeat the request until no node is pending.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Revocation" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/admin/groups/delete:
    post:
      operationId: deleteGroup
      tags: [Tokens]
      summary: Delete a group
      x-role: admin
      requestBody:
        required: true
        content:
          application/json:
            schema:
              title: DeleteGroupRequest
              allOf:
                - $ref: "#/components/schemas/FencedFields"
                - type: object
                  required: [name]
                  properties:
                    name: { type: string }
      responses:
        "200":
          description: Success. Repeat the request until no node is pending.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Revocation" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/admin/sign-on:
    get:
      operationId: getSignOn
      tags: [Tokens]
      summary: Show the OpenID Connect provider, if there is one
      x-role: admin
      parameters:
        - $ref: "#/components/parameters/TimeoutMs"
        - $ref: "#/components/parameters/IdsAsStrings"
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                properties:
                  provider: { $ref: "#/components/schemas/SignOnSettings" }
        default: { $ref: "#/components/responses/Problem" }
    post:
      operationId: setSignOn
      tags: [Tokens]
      summary: Accept the tokens of an OpenID Connect provider
      x-role: admin
      requestBody:
        required: true
        content:
          application/json:
            schema:
              title: SetSignOnRequest
              allOf:
                - $ref: "#/components/schemas/FencedFields"
                - $ref: "#/components/schemas/SignOnSettings"
      responses:
        "200":
          description: Success. Repeat the request until no node is pending.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Revocation" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/admin/sign-on/delete:
    post:
      operationId: deleteSignOn
      tags: [Tokens]
      summary: Stop accepting the provider's tokens
      x-role: admin
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/FencedFields" }
      responses:
        "200":
          description: Success. Repeat the request until no node is pending.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Revocation" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/sign-on:
    get:
      operationId: getAuthorization
      tags: [Tokens]
      summary: Show where a browser signs in
      security: []
      responses:
        "200":
          description: The object is empty if the cluster has no provider.
          content:
            application/json:
              schema:
                type: object
                properties:
                  authorization_endpoint: { type: string }
                  client_id: { type: string }
                  scope: { type: string }
        default: { $ref: "#/components/responses/Problem" }

  /v1/sign-on/token:
    post:
      operationId: redeemCode
      tags: [Tokens]
      summary: Exchange an authorization code with PKCE for the provider's ID token
      security: []
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [code, code_verifier, redirect_uri]
              properties:
                code: { type: string }
                code_verifier: { type: string }
                redirect_uri: { type: string }
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/CreatedToken" }
        default: { $ref: "#/components/responses/Problem" }

  /healthz:
    get:
      operationId: checkHealth
      tags: [Monitoring]
      summary: Succeed while the process runs
      security: []
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Problem" }

  /readyz:
    get:
      operationId: checkReadiness
      tags: [Monitoring]
      summary: Succeed once the node has joined and warmed up, also if it is cut off later
      security: []
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Problem" }

  /readyz/voters:
    get:
      operationId: checkVoters
      tags: [Monitoring]
      summary: Succeed while the node is ready and its vote counts in all its ranges, so that a rollout may go on
      security: []
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Problem" }

  /metrics:
    get:
      operationId: getMetrics
      tags: [Monitoring]
      summary: Show this node's metrics
      x-role: count
      responses:
        "200":
          description: The Prometheus text format.
          content:
            text/plain:
              schema: { type: string }
        default: { $ref: "#/components/responses/Problem" }

components:
  securitySchemes:
    token: { type: http, scheme: bearer }

  parameters:
    TimeoutMs: { name: timeout_ms, in: query, schema: { $ref: "#/components/schemas/Timeout" } }
    IdsAsStrings: { name: ids_as_strings, in: query, schema: { $ref: "#/components/schemas/IdsAsStrings" } }
    Format: { name: format, in: query, schema: { type: string, enum: [json, csv] } }
    Today: { name: today, in: query, schema: { $ref: "#/components/schemas/Today" } }
    FromId: { name: from_id, in: query, schema: { type: string, pattern: "^[0-9]+$" } }
    ToId: { name: to_id, in: query, schema: { type: string, pattern: "^[0-9]+$" } }
    AllowUnknownTags: { name: allow_unknown_tags, in: query, schema: { type: boolean } }

  responses:
    Done:
      description: Success.
      content:
        application/json:
          schema: { type: object, maxProperties: 0 }
    FencedDone:
      description: Success. The object is empty unless the request has `prepare`.
      content:
        application/json:
          schema: { $ref: "#/components/schemas/PreparedCommand" }
    Problem:
      description: An error, as in RFC 9457. Status 429 comes with `Retry-After`, and means that nothing was applied.
      content:
        application/problem+json:
          schema: { $ref: "#/components/schemas/Problem" }

  schemas:
    Id:
      description: >-
        An integer ID, or the position of a string ID, in [0, 2^63). Responses use strings from 2^53 on, unless the request has
        `ids_as_strings`. In a response, only `to_id` and `next_id` can be null.
      anyOf:
        - { type: string, pattern: "^[0-9]+$" }
        - { type: integer, format: int64, minimum: 0 }
        - { type: "null" }
    IdsAsStrings:
      description: If true, all IDs and bounds of the response are strings; if false, integers are numbers of any size.
      type: boolean
    IdType:
      type: string
      enum: [integer, string]
    UserId:
      description: >-
        With `id_type` integer, an `Id` other than null. With `id_type` string, 1 to 256 bytes of UTF-8 without control characters or a
        space at either end; an integer stands for its decimal text.
      anyOf:
        - { type: string, minLength: 1, maxLength: 256 }
        - { type: integer, format: int64 }
    Tag:
      description: 1 to 256 UTF-8 bytes after NFC normalization, with no control character and no space at either end. A no-break space is read as a space.
      type: string
    Expression:
      type: string
      examples: ['("bought shoes" AND visited:2027-03) AND NOT churned', 'ANY(age:25 TO age:34) AND SAMPLE(0, 10, "spring-test")']
    Timeout:
      description: In milliseconds. The default is 5,000, and 60,000 for imports and admin operations.
      type: integer
      minimum: 1
      maximum: 86400000
    Role: { type: string, enum: [count, export, write, admin] }
    Size: { type: integer, format: int64, minimum: 0 }
    DisclosedSize: { type: [integer, "null"], format: int64, minimum: 0, description: "Null if it is below `min_audience_size`." }
    MinAudienceSize: { type: integer, format: int64, description: "Present if the caller's groups have one. A null count means fewer users than this." }
    Names: { type: array, items: { type: string } }
    UnknownTags:
      description: With `allow_unknown_tags`, the tags, patterns and tag ranges that were read as empty. Omitted if there are none.
      type: array
      items: { type: string }
    MissingDays:
      description: The name of each day that has no tag, in the tag ranges between two dates. Omitted if there are none.
      type: array
      items: { type: string }
    Today:
      description: The date for which `{today}` stands; by default the current one in the cluster's time zone. A response has it if the request has set or used it.
      type: string
      format: date
    UnverifiedTags:
      description: Tags that are empty in the queried interval, and that only unavailable ranges outside it might know.
      type: array
      items: { type: string }
    CommonFields:
      type: object
      properties:
        timeout_ms: { $ref: "#/components/schemas/Timeout" }
        ids_as_strings: { $ref: "#/components/schemas/IdsAsStrings" }
    FencedFields:
      allOf:
        - $ref: "#/components/schemas/CommonFields"
        - type: object
          properties:
            prepare: { type: boolean, default: false, description: "Changes nothing, and returns a fencing token for the command." }
            fencing_token: { type: [string, "null"], description: Keeps a delayed command from undoing one that was prepared later. }
    PreparedCommand:
      type: object
      properties:
        fencing_token: { type: string }
    QueryFields:
      allOf:
        - $ref: "#/components/schemas/CommonFields"
        - type: object
          properties:
            from_id: { $ref: "#/components/schemas/Id", description: Inclusive. }
            to_id: { $ref: "#/components/schemas/Id", description: Exclusive; null means no bound. }
            allow_unknown_tags: { type: boolean, default: false }
            today: { $ref: "#/components/schemas/Today" }
    ReportFields:
      allOf:
        - $ref: "#/components/schemas/QueryFields"
        - type: object
          properties:
            format: { type: string, enum: [json, csv] }
    WriteFields:
      description: A retry repeats `producer_id` and `sequence`; each part of the request then takes effect at most once.
      allOf:
        - $ref: "#/components/schemas/CommonFields"
        - type: object
          properties:
            producer_id: { type: string, minLength: 1, maxLength: 256 }
            sequence: { $ref: "#/components/schemas/Size" }
    Update:
      type: object
      description: >-
        `add`, `remove`, `put` and `increment` need `tag`. `delete` takes none, and removes the users from every tag and from ALL.
        `increment` needs the request's `producer_id`, except in a stream. `assign` adds the users to `tag`, if there is one, and removes them
        from the other tags of `prefix`.
      required: [op, user_ids]
      properties:
        op: { type: string, enum: [add, remove, delete, put, increment, assign] }
        suppress: { type: boolean, description: "Only with `delete`: also ignore every later add of these users." }
        tag: { $ref: "#/components/schemas/Tag" }
        user_ids: { type: array, items: { $ref: "#/components/schemas/UserId" } }
        values:
          type: array
          description: Required for `put` and `increment`, one per user. Each has up to 6 decimal places, and an absolute value below 10^12.
          items: { type: [number, string] }
        prefix: { type: string, minLength: 1, description: "Required for `assign`. It starts `tag`." }
    Overflows:
      type: array
      description: >-
        The increments that were not applied, since the sum would be out of range. Absent if there are none. A token without the role
        `export`, or with a minimum audience size, gets one element per tag, with an empty `user_id` and the `value` 0.
      items:
        type: object
        required: [tag, user_id, value]
        properties:
          tag: { $ref: "#/components/schemas/Tag" }
          user_id: { type: string }
          value: { type: string, description: The increment as a decimal. }
    StreamPosition:
      type: object
      required: [epoch]
      properties:
        epoch: { $ref: "#/components/schemas/Size", description: Rises with each seek; 0 if the stream is absent. }
        offset: { $ref: "#/components/schemas/Size" }
        metadata: { type: string, maxLength: 512 }
    StreamChange:
      type: object
      required: [op, stream]
      properties:
        op: { type: string, enum: [read, seek, advance, delete] }
        stream: { type: string, maxLength: 512, description: "For `read`, a prefix of names." }
        position: { $ref: "#/components/schemas/StreamPosition", description: Required except for `read`. }
        expected:
          description: Required for `advance`. Each offset holds up to the next `from_id`, and the first of these is 0.
          type: array
          items:
            type: object
            required: [from_id, offset]
            properties:
              from_id: { $ref: "#/components/schemas/Id" }
              offset: { $ref: "#/components/schemas/Size" }
    StreamSegment:
      type: object
      required: [stream, from_id, position]
      properties:
        stream: { type: string }
        from_id: { $ref: "#/components/schemas/Id" }
        to_id: { $ref: "#/components/schemas/Id" }
        position: { $ref: "#/components/schemas/StreamPosition" }
    UpdateCount:
      type: object
      required: [update_count]
      properties:
        update_count: { $ref: "#/components/schemas/Size", description: The pairs submitted. }
        deletions: { $ref: "#/components/schemas/Deletions", description: Present if the request deletes users. }
        overflows: { $ref: "#/components/schemas/Overflows" }
        matches: { $ref: "#/components/schemas/UserMatches" }
    Deletions:
      type: object
      required: [deleted_count, unknown_count]
      properties:
        deleted_count: { $ref: "#/components/schemas/Size", description: The users that were known and are now gone. }
        unknown_count: { $ref: "#/components/schemas/Size", description: The IDs that matched no known user. }
    Unsuppressions:
      type: object
      required: [unsuppressed_count, unknown_count]
      properties:
        unsuppressed_count: { $ref: "#/components/schemas/Size" }
        unknown_count: { $ref: "#/components/schemas/Size", description: The IDs that were not suppressed. }
    UnknownUsers:
      type: object
      required: [user_ids]
      properties:
        user_ids: { $ref: "#/components/schemas/Names", description: In no particular order. Integer IDs are decimal text. }
    UserMatches:
      description: Present if the token adds only known users.
      type: object
      required: [matched_count, unknown_count, match_rate]
      properties:
        matched_count: { $ref: "#/components/schemas/Size", description: The added pairs. }
        unknown_count: { $ref: "#/components/schemas/Size", description: The skipped pairs of unknown users. }
        match_rate: { type: number, minimum: 0, maximum: 1 }
    ImportResult:
      type: object
      required: [update_count]
      properties:
        update_count: { $ref: "#/components/schemas/Size", description: The pairs in the input. }
        matches: { $ref: "#/components/schemas/UserMatches" }
        unknown_tags:
          description: The tags that rows remove users from, but that do not exist. Absent if there are none.
          type: array
          items: { type: string }
        ignored_columns:
          description: The columns of a table that had no effect. Absent if there are none.
          type: array
          items: { type: string }
        skipped_row_count: { $ref: "#/components/schemas/Size", description: The events that lack a value in a column of the template or the sum. Absent if there are none. }
        replace_id: { $ref: "#/components/schemas/Size", description: Identifies a replace of a prefix for its further parts. }
    Count:
      type: object
      required: [count]
      properties:
        count: { $ref: "#/components/schemas/DisclosedSize" }
        unverified_tags: { $ref: "#/components/schemas/UnverifiedTags" }
        unknown_tags: { $ref: "#/components/schemas/UnknownTags" }
        missing_days: { $ref: "#/components/schemas/MissingDays" }
        today: { $ref: "#/components/schemas/Today" }
        min_audience_size: { $ref: "#/components/schemas/MinAudienceSize" }
    Explanation:
      type: object
      required: [expression, operands, cost_class, estimated_cpu_ms, max_range_cpu_ms, range_count]
      properties:
        expression: { type: string, description: Without definitions and relative dates. }
        operands:
          type: array
          items:
            type: object
            required: [operand, tags, truncated]
            properties:
              operand: { type: string }
              tags: { $ref: "#/components/schemas/Names" }
              truncated: { type: boolean, description: Whether the operand matches further tags. }
        cost_class: { type: string, enum: [narrow, wide, bulk] }
        estimated_cpu_ms: { type: number, description: "Over all ranges, rounded up to 0.1." }
        max_range_cpu_ms: { type: number }
        range_count: { type: integer }
        unverified_tags: { $ref: "#/components/schemas/UnverifiedTags" }
        unknown_tags: { $ref: "#/components/schemas/UnknownTags" }
        missing_days: { $ref: "#/components/schemas/MissingDays" }
        today: { $ref: "#/components/schemas/Today" }
    Definition:
      type: object
      required: [name, expression, description, owner, updated_at]
      properties:
        name: { $ref: "#/components/schemas/Tag" }
        expression: { $ref: "#/components/schemas/Expression" }
        description: { type: string }
        owner: { type: string, description: The name of the token that has changed it last. }
        updated_at: { type: string, format: date-time }
    Definitions:
      type: object
      required: [definitions]
      properties:
        definitions: { type: array, items: { $ref: "#/components/schemas/Definition" } }
    DefinitionCheck:
      type: object
      properties:
        unknown_tags: { $ref: "#/components/schemas/UnknownTags" }
        missing_days: { $ref: "#/components/schemas/MissingDays" }
    TimeZone:
      type: object
      required: [time_zone, today]
      properties:
        time_zone: { type: string }
        today: { type: string, format: date }
    Counts:
      type: object
      required: [counts]
      properties:
        counts: { type: array, items: { $ref: "#/components/schemas/DisclosedSize" } }
        unverified_tags: { $ref: "#/components/schemas/UnverifiedTags" }
        unknown_tags: { $ref: "#/components/schemas/UnknownTags" }
        missing_days: { $ref: "#/components/schemas/MissingDays" }
        today: { $ref: "#/components/schemas/Today" }
        min_audience_size: { $ref: "#/components/schemas/MinAudienceSize" }
    Overlap:
      type: object
      required: [counts]
      properties:
        counts: { type: array, items: { type: array, items: { $ref: "#/components/schemas/DisclosedSize" } } }
        unverified_tags: { $ref: "#/components/schemas/UnverifiedTags" }
        unknown_tags: { $ref: "#/components/schemas/UnknownTags" }
        missing_days: { $ref: "#/components/schemas/MissingDays" }
        today: { $ref: "#/components/schemas/Today" }
        min_audience_size: { $ref: "#/components/schemas/MinAudienceSize" }
    Aggregate:
      type: object
      required: [count, sum]
      description: The strings are decimals. The extremes and the mean are absent if `count` is 0 or null.
      properties:
        count: { $ref: "#/components/schemas/DisclosedSize" }
        sum: { type: [string, "null"] }
        minimum: { type: string }
        maximum: { type: string }
        mean: { type: string, description: Rounded to 6 decimal places. }
        histogram:
          type: array
          description: The users below the first bound, and then from each bound to below the next.
          items: { $ref: "#/components/schemas/DisclosedSize" }
        unverified_tags: { $ref: "#/components/schemas/UnverifiedTags" }
        unknown_tags: { $ref: "#/components/schemas/UnknownTags" }
        missing_days: { $ref: "#/components/schemas/MissingDays" }
        today: { $ref: "#/components/schemas/Today" }
        min_audience_size: { $ref: "#/components/schemas/MinAudienceSize" }
    Dimension:
      type: object
      description: Either `prefix` or `expressions`.
      properties:
        prefix: { type: string }
        expressions: { type: [array, "null"], items: { $ref: "#/components/schemas/NamedExpression" } }
    NamedExpression:
      type: object
      required: [expression]
      properties:
        name: { type: string, description: The label; by default the expression. }
        expression: { $ref: "#/components/schemas/Expression" }
    Crosstab:
      type: object
      required: [labels, counts]
      description: One cell for each combination of labels. The label of the last dimension varies fastest.
      properties:
        labels: { type: array, items: { type: array, items: { type: string } } }
        counts: { type: array, items: { $ref: "#/components/schemas/DisclosedSize" } }
        sums: { type: array, items: { type: [string, "null"] }, description: "Decimals, if the request has a `value`." }
        unverified_tags: { $ref: "#/components/schemas/UnverifiedTags" }
        unknown_tags: { $ref: "#/components/schemas/UnknownTags" }
        missing_days: { $ref: "#/components/schemas/MissingDays" }
        today: { $ref: "#/components/schemas/Today" }
        min_audience_size: { $ref: "#/components/schemas/MinAudienceSize" }
    User:
      type: object
      required: [known, suppressed, tags]
      properties:
        known: { type: boolean }
        suppressed: { type: boolean }
        tags: { type: array, items: { $ref: "#/components/schemas/TagValue" } }
        matches: { type: boolean, description: Whether the request's expression selects the user. }
        operands: { type: array, items: { $ref: "#/components/schemas/OperandMatch" } }
        unverified_tags: { $ref: "#/components/schemas/UnverifiedTags" }
        unknown_tags: { $ref: "#/components/schemas/UnknownTags" }
        missing_days: { $ref: "#/components/schemas/MissingDays" }
        today: { $ref: "#/components/schemas/Today" }
    TagValue:
      type: object
      required: [tag, value]
      properties:
        tag: { $ref: "#/components/schemas/Tag" }
        value: { type: string, description: A decimal. }
    OperandMatch:
      type: object
      required: [expression, matches]
      properties:
        expression: { $ref: "#/components/schemas/Expression" }
        matches: { type: boolean }
    TagCount:
      type: object
      required: [tag, count]
      properties:
        tag: { $ref: "#/components/schemas/Tag" }
        count: { $ref: "#/components/schemas/DisclosedSize" }
        base_count: { $ref: "#/components/schemas/Size", description: "Absent without a base, and below `min_audience_size`." }
        index: { type: number, description: "The tag's share of the audience, in percent of its share of the base. Absent if either is undefined or the latter is 0." }
    Breakdown:
      type: object
      required: [count, tags]
      properties:
        base_count: { $ref: "#/components/schemas/Size" }
        count: { $ref: "#/components/schemas/DisclosedSize" }
        tags: { type: array, items: { $ref: "#/components/schemas/TagCount" } }
        unverified_tags: { $ref: "#/components/schemas/UnverifiedTags" }
        unknown_tags: { $ref: "#/components/schemas/UnknownTags" }
        missing_days: { $ref: "#/components/schemas/MissingDays" }
        today: { $ref: "#/components/schemas/Today" }
        min_audience_size: { $ref: "#/components/schemas/MinAudienceSize" }
    Tags:
      type: object
      required: [tags, next_tag]
      properties:
        tags: { type: array, items: { $ref: "#/components/schemas/TagCount" } }
        next_tag: { type: [string, "null"] }
        min_audience_size: { $ref: "#/components/schemas/MinAudienceSize" }
    Users:
      type: object
      required: [user_ids]
      properties:
        user_ids: { type: array, items: { $ref: "#/components/schemas/UserId" } }
        next_id: { $ref: "#/components/schemas/Id" }
        unverified_tags: { $ref: "#/components/schemas/UnverifiedTags" }
        unknown_tags: { $ref: "#/components/schemas/UnknownTags" }
        missing_days: { $ref: "#/components/schemas/MissingDays" }
        today: { $ref: "#/components/schemas/Today" }
    ExportPart:
      type: object
      required: [from_id, count, urls]
      properties:
        from_id: { $ref: "#/components/schemas/Id" }
        to_id: { $ref: "#/components/schemas/Id" }
        count: { $ref: "#/components/schemas/Size" }
        urls: { $ref: "#/components/schemas/Names" }
    ExportPlan:
      type: object
      required: [count, version, parts]
      properties:
        version: { type: string, description: Opaque. Pass it to `/v1/export`. }
        count: { $ref: "#/components/schemas/Size" }
        parts: { type: array, items: { $ref: "#/components/schemas/ExportPart" } }
        id_type: { $ref: "#/components/schemas/IdType" }
        unverified_tags: { $ref: "#/components/schemas/UnverifiedTags" }
        unknown_tags: { $ref: "#/components/schemas/UnknownTags" }
        missing_days: { $ref: "#/components/schemas/MissingDays" }
        today: { $ref: "#/components/schemas/Today" }
    Range:
      type: object
      required: [range_id, from_id, replicas, leader, in_sync_replicas, learners, stored_bytes, updates_per_second, evaluation_cores]
      properties:
        range_id: { type: string }
        from_id: { $ref: "#/components/schemas/Id" }
        to_id: { $ref: "#/components/schemas/Id" }
        replicas: { $ref: "#/components/schemas/Names", description: The voters. }
        leader: { type: [string, "null"] }
        in_sync_replicas: { $ref: "#/components/schemas/Names" }
        learners: { $ref: "#/components/schemas/Names", description: The targets of a move. }
        stored_bytes: { type: [integer, "null"], format: int64, minimum: 0, description: "Null without a leader, like the two rates." }
        updates_per_second: { type: [number, "null"] }
        evaluation_cores: { type: [number, "null"] }
    Ranges:
      type: object
      required: [ranges]
      properties:
        ranges: { type: array, items: { $ref: "#/components/schemas/Range" } }
    Node:
      type: object
      required: [node_id, http_url, state]
      properties:
        node_id: { type: string }
        http_url: { type: string }
        state: { type: string, enum: [up, draining, drained, down, dead] }
        zone: { type: string }
        version: { type: string, description: "The release that the node last ran. Absent for 0.3.0 and earlier." }
    Nodes:
      type: object
      required: [nodes]
      properties:
        nodes: { type: array, items: { $ref: "#/components/schemas/Node" } }
    StopSafety:
      type: object
      required: [safe, reasons]
      properties:
        safe: { type: boolean }
        reasons: { $ref: "#/components/schemas/Names" }
    BackupSummary:
      allOf:
        - $ref: "#/components/schemas/BackupFields"
        - type: object
          required: [name, created_at, file_count, byte_count, user_count, pair_count]
    RestoreResult:
      description: Has the fields of the backup, or only `fencing_token` if the request has `prepare`.
      allOf:
        - $ref: "#/components/schemas/BackupFields"
        - $ref: "#/components/schemas/PreparedCommand"
    BackupFields:
      type: object
      properties:
        name: { type: string }
        created_at: { type: string, format: date-time }
        erasures_until: { type: string, format: date-time, description: "Of a restore or a verification: the backup location has no later erasure." }
        data_set_id: { type: string, description: In hexadecimal. }
        cluster_id: { type: string, description: "That of the cluster that wrote the backup, in hexadecimal. Absent for release 0.3.0 and earlier." }
        file_count: { $ref: "#/components/schemas/Size" }
        byte_count: { $ref: "#/components/schemas/Size" }
        user_count: { $ref: "#/components/schemas/Size" }
        pair_count: { $ref: "#/components/schemas/Size" }
        erased_user_count: { $ref: "#/components/schemas/Size", description: The users of the backup that a restore has omitted. }
    Principal:
      type: object
      required: [name, roles, allow_new_users]
      properties:
        name: { type: string }
        allow_new_users: { type: boolean }
        roles: { type: array, items: { $ref: "#/components/schemas/Role" } }
        created_at: { type: string, format: date-time }
        tag_prefix: { type: string }
        groups: { $ref: "#/components/schemas/Names" }
        expires_at: { type: string, format: date-time }
        limits: { $ref: "#/components/schemas/GroupLimits" }
        namespace: { type: string, description: "Only from `/v1/identity`. Equal for the tokens that share producer IDs and streams." }
    GroupLimits:
      description: What follows from all groups of the caller. An absent field means no limit.
      type: object
      properties:
        read_prefixes: { $ref: "#/components/schemas/Names" }
        write_prefixes: { $ref: "#/components/schemas/Names" }
        min_audience_size: { $ref: "#/components/schemas/Size" }
        share_group: { type: string, description: The group whose share applies. }
        share: { type: integer }
    Group:
      type: object
      required: [name, roles]
      properties:
        name: { type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9_.@-]{0,63}$" }
        roles: { type: array, minItems: 1, items: { $ref: "#/components/schemas/Role" } }
        read_prefixes: { $ref: "#/components/schemas/Names", description: "Unless empty, members see only the tags and definitions of these and of `write_prefixes`." }
        write_prefixes: { $ref: "#/components/schemas/Names", description: "Unless empty, members change only the tags and definitions of these." }
        allow_new_users: { type: boolean, description: "Lets members with `write_prefixes` add unknown users." }
        min_audience_size: { type: integer, minimum: 1, description: Answers about fewer users are withheld. }
        share: { type: integer, minimum: 1, maximum: 1000, description: "In a busy cluster, the members together count as at most this many clients." }
        provider_groups: { $ref: "#/components/schemas/Names", description: The values of the identity provider's groups claim that make a user a member. }
    SignOnSettings:
      type: object
      required: [issuer, client_id]
      properties:
        issuer: { type: string, description: "An https URL, exactly as in the claim `iss`." }
        client_id: { type: string, description: "A public client for the console. Its ID tokens are accepted." }
        audience: { type: string, description: Access tokens for this audience are accepted too. }
        scope: { type: string, default: openid email }
        groups_claim: { type: string, default: groups }
        name_claim: { type: string, default: email }
    Tokens:
      type: object
      required: [tokens]
      properties:
        tokens: { type: array, items: { $ref: "#/components/schemas/Principal" } }
    CreatedToken:
      description: Has `token`, or only `fencing_token` if the request has `prepare`.
      allOf:
        - $ref: "#/components/schemas/PreparedCommand"
        - type: object
          properties:
            token: { type: string }
    Revocation:
      description: Has `pending_node_ids`, or only `fencing_token` if the request has `prepare`.
      allOf:
        - $ref: "#/components/schemas/PreparedCommand"
        - type: object
          properties:
            pending_node_ids:
              description: The nodes that have not stored the revocation yet.
              type: array
              items: { type: string }
    FailedRange:
      type: object
      required: [from_id]
      properties:
        from_id: { $ref: "#/components/schemas/Id" }
        to_id: { $ref: "#/components/schemas/Id" }
        outcome: { type: string, enum: [rejected, unknown], description: Only for a write. }
    ErrorCode:
      type: string
      enum:
        - invalid_request
        - invalid_expression
        - unknown_tag
        - unauthenticated
        - forbidden
        - not_found
        - conflict
        - stale_fencing_token
        - wrong_cluster
        - limit_exceeded
        - overloaded
        - internal
        - range_unavailable
        - tag_incomplete
        - timeout
    Problem:
      type: object
      required: [title, status, code, detail]
      properties:
        title: { type: string }
        status: { type: integer }
        code: { $ref: "#/components/schemas/ErrorCode" }
        detail: { type: string }
        position: { type: integer, minimum: 1, description: In code points of the expression. }
        failed_ranges: { type: array, items: { $ref: "#/components/schemas/FailedRange" } }
