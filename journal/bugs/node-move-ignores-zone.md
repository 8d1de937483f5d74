# `node move` silently ignored a changed zone

A model found it by reading the code. The command reported success while the metadata kept the old zone, by which replicas are placed and
failure domains are checked. A move changes no placement, so `ClusterAdmin.moveNode`, which the command calls, now refuses another zone and names `node replace`. A configuration without a zone is accepted.

Test: `AdministrationTest.moveRefusesAnotherZone`.
