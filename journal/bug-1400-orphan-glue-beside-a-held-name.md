# Bug 1400: orphan glue beside a held name got no owner

A model that checked the import against the promises found it.

**How it showed.** The zone had `live.ac`, and the orphan glue `ns.old.ac`. The owners file held `live.ac`. After the import nobody owned `old.ac`, so every registrar was refused when it renumbered the glue or delegated the name.

**Cause.** With its only delegation on hold, `ac` was the highest name with only addresses below it. The import passed it over, since a listed name lay below it, and did not look at its other children.

**Fix.** An unlisted name above a listed one is a suffix, and the search goes on below it. That applies to a cluster that begins at level 8, since an older genesis has fixed the digest of its import. There, the order `move` gives such a name an owner.

If a suffix has nothing but orphan glue below it, and no line names anything there, the files do not show that it is a suffix. It gets an owner like any such name, as the manual says.

**Test.** `orphan_glue_beside_a_held_or_listed_name_gets_an_owner_from_level_8`.
