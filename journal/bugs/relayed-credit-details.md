# A relayed credit resolved as trimmed

A model found this, by checking recorded client histories across an upgrade from 0.3.0. Resolve of a credit that the relay of that release had posted said `detailsTrimmed`, although its record was retained.

That record has the relay's request ID, so the lookup by message ID found nothing, which counted as a trim. `RelayedMessages` now reads the records from before the upgrade, and asks
`MigrationHooks.findRelayedMessage`. The first such call of a term reads them all, up to the first delivered message, and may time out on a long log. Later calls use its sparse index.

`BackfillScenarioTest.creditsContinueAfterThoseOfTheRelay` shows it.
