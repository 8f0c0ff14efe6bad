# Python reported `not_found` as `internal`

**Found by** an independent tester (a model), area `connectors`.

Deleting an absent definition raised the base `OrthantError`, which means an unknown outcome, because `errors.py` had no class for that code. It now raises `NotFoundError`.

`test_every_code_of_the_api_has_a_class` compares the classes with `docs/openapi.yaml`.
