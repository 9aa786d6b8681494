//! The state folder: one database with a copy of the primary's zone, and one of the cluster's.
//!
//! Rule: each copy changes in one transaction with the serial or the count that it has reached. Nothing
//! is noted of updates under way. So whatever a kill leaves is true, and shows what is left to do.

use super::row::{Row, key_of, name_of, subtree};
use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use redb::{Database, ReadableTable, ReadableTableMetadata, Table, TableDefinition};
use septet_zone::Name;
use std::{
    cmp::Ordering,
    fs,
    path::{Path, PathBuf},
};

type Bytes = &'static [u8];

const FILE: &str = "copies.redb";
const FORMAT: u32 = 1;
const CACHE_BYTES: usize = 128 << 20;

/// The format, the origin and the [`Progress`].
const HEAD: TableDefinition<(), (u32, Bytes, Bytes)> = TableDefinition::new("head");
const ROWS: [TableDefinition<Bytes, Bytes>; 2] =
    [TableDefinition::new("primary"), TableDefinition::new("cluster")];
const DIFFERING: TableDefinition<Bytes, ()> = TableDefinition::new("differing");
const AUTHORS: [TableDefinition<Bytes, &str>; 2] =
    [TableDefinition::new("authors"), TableDefinition::new("releasers")];
const RECENT: TableDefinition<Bytes, u64> = TableDefinition::new("recent");

/// One of the two copies.
#[derive(Clone, Copy)]
pub(super) enum Side {
    Primary,
    Cluster,
}

/// What someone else has done to a name, and `follow` must not undo.
#[derive(Clone, Copy)]
pub(super) enum Deed {
    /// Any change of its records would undo this.
    Change,
    /// Only the end of its delegation would undo this.
    Release,
}

/// A point in the cluster's chain of changes.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct Position {
    /// As in a stamp.
    pub cluster: [u8; 8],
    /// So many changes lie before it.
    pub count: u64,
    /// The number of the last entry, and the height and the date of its block. They tell two histories apart.
    pub last: Option<(u64, u64, u64)>,
    /// The height and the date of a seal that has them all.
    pub floor: (u64, u64),
}

/// What the copies are copies of.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct Progress {
    pub serial: Option<u32>,
    /// The primary's differences may not lead on from the copy.
    pub needs_axfr: bool,
    pub position: Option<Position>,
    /// The authors of the changes before the cluster's zone was fetched have been looked up, for a zone
    /// of the primary's that has passed the gate.
    pub knows_authors: bool,
    /// For each [`Side`], the names below the apex that have NS records.
    pub delegations: [u64; 2],
}

pub(super) struct Store {
    database: Database,
    pub dir: PathBuf,
    pub origin: Name,
    pub progress: Progress,
}

impl Store {
    pub fn open(dir: &Path, origin: &Name) -> Result<Self> {
        let path = dir.join(FILE);
        let open = || {
            fs::create_dir_all(dir)?;
            let mut builder = Database::builder();
            builder.set_cache_size(CACHE_BYTES);
            if !path.try_exists()? {
                // A kill must not leave a file without a header.
                let new = tempfile::NamedTempFile::new_in(dir)?;
                drop(builder.create(new.path())?);
                new.persist_noclobber(&path)?;
            }
            let mut database = builder.open(&path)?;
            // Otherwise no checksum is read, and a damaged record would be sent to the cluster.
            database.check_integrity().context("it is damaged: start with an empty folder")?;
            let mut progress = Progress::default();
            if let Some(head) = database.begin_write()?.open_table(HEAD)?.get(())? {
                let (format, zone, bytes) = head.value();
                ensure!(format == FORMAT, "it has format {format}, which is of another release");
                ensure!(zone == origin.as_slice(), "it is of another zone");
                progress = borsh::from_slice(bytes)?;
            }
            Ok(Self { database, dir: dir.into(), origin: origin.clone(), progress })
        };
        open().with_context(|| format!("cannot open {}", path.display()))
    }

    /// No other transaction begins until this one is dropped.
    #[cfg(test)]
    pub fn block(&self) -> redb::WriteTransaction {
        self.database.begin_write().unwrap()
    }

    /// Runs `edit` as one transaction, of which nothing stays if it fails. Gives its result, and the
    /// names that are to be planned again.
    pub fn edit<T>(
        &mut self,
        edit: impl FnOnce(&mut Copies) -> Result<T>,
    ) -> Result<(T, Vec<Name>)> {
        self.transact(None, edit)
    }

    /// The same, where `fill` begins with an empty copy of that `side`.
    pub fn replace(
        &mut self,
        side: Side,
        fill: impl FnOnce(&mut Copies) -> Result<()>,
    ) -> Result<Vec<Name>> {
        let filled =
            self.transact(Some(side), |copies| fill(copies).and_then(|()| copies.compare_all()));
        Ok(filled?.1)
    }

    fn transact<T>(
        &mut self,
        emptied: Option<Side>,
        edit: impl FnOnce(&mut Copies) -> Result<T>,
    ) -> Result<(T, Vec<Name>)> {
        let (transaction, mut progress) = (self.database.begin_write()?, self.progress.clone());
        if let Some(side) = emptied {
            transaction.delete_table(ROWS[side as usize])?;
            progress.delegations[side as usize] = 0;
        }
        let mut copies = Copies {
            origin: &self.origin,
            progress,
            rows: [transaction.open_table(ROWS[0])?, transaction.open_table(ROWS[1])?],
            differing: transaction.open_table(DIFFERING)?,
            authors: [transaction.open_table(AUTHORS[0])?, transaction.open_table(AUTHORS[1])?],
            recent: transaction.open_table(RECENT)?,
            touched: Vec::new(),
            is_filling: emptied.is_some(),
            has_written: emptied.is_some(),
        };
        let result = edit(&mut copies)?;
        let (progress, touched, has_written) = copies.close();
        if has_written || progress != self.progress {
            let head = (FORMAT, self.origin.as_slice(), &borsh::to_vec(&progress)?[..]);
            transaction.open_table(HEAD)?.insert((), head)?;
            transaction.commit()?;
            self.progress = progress;
        }
        Ok((result, touched))
    }
}

/// The tables, within one transaction.
pub(super) struct Copies<'a> {
    pub origin: &'a Name,
    pub progress: Progress,
    rows: [Table<'a, Bytes, Bytes>; 2],
    /// The names whose rows [differ](Row::differs_from).
    differing: Table<'a, Bytes, ()>,
    /// For each [`Deed`], who has done it to a name, unless a zone that passed the gate has agreed since.
    authors: [Table<'a, Bytes, &'static str>; 2],
    /// The Unix time at which each name's last change was allowed.
    recent: Table<'a, Bytes, u64>,
    touched: Vec<Name>,
    is_filling: bool,
    has_written: bool,
}

impl Copies<'_> {
    fn close(self) -> (Progress, Vec<Name>, bool) {
        (self.progress, self.touched, self.has_written)
    }

    pub fn row(&self, side: Side, name: &Name) -> Result<Row> {
        self.row_at(side, &key_of(name.as_slice()))
    }

    fn row_at(&self, side: Side, key: &[u8]) -> Result<Row> {
        let row = self.rows[side as usize].get(key)?.map(|it| borsh::from_slice(it.value()));
        Ok(row.transpose()?.unwrap_or_default())
    }

    /// The first `limit` rows at and below `name`.
    pub fn subtree(&self, side: Side, name: &Name, limit: usize) -> Result<Vec<(Name, Row)>> {
        let keys = subtree(name);
        let rows = self.rows[side as usize].range(&keys.start[..]..&keys.end[..])?.take(limit);
        rows.map(|it| {
            it.map_err(Into::into)
                .and_then(|(key, row)| Ok((name_of(key.value()), borsh::from_slice(row.value())?)))
        })
        .collect()
    }

    pub fn change(&mut self, side: Side, name: &Name, change: impl FnOnce(&mut Row)) -> Result<()> {
        let key = key_of(name.as_slice());
        let old = self.row_at(side, &key)?;
        let mut new = old.clone();
        change(&mut new);
        if new == old {
            return Ok(());
        }
        self.has_written = true;
        let rows = &mut self.rows[side as usize];
        match new == Row::default() {
            true => rows.remove(&key[..])?,
            false => rows.insert(&key[..], &borsh::to_vec(&new)?[..])?,
        };
        if name != self.origin {
            let count = &mut self.progress.delegations[side as usize];
            *count = *count + u64::from(new.has_ns()) - u64::from(old.has_ns());
        }
        if self.is_filling {
            return Ok(());
        }
        let differs = match side {
            Side::Primary => new.differs_from(&self.row_at(Side::Cluster, &key)?),
            Side::Cluster => self.row_at(Side::Primary, &key)?.differs_from(&new),
        };
        if differs {
            self.differing.insert(&key[..], ())?
        } else {
            self.differing.remove(&key[..])?
        };
        self.touched.push(name.clone());
        // A cut that comes or goes decides what can be done above and below it.
        if (old.has_ns(), old.owner.is_some()) != (new.has_ns(), new.owner.is_some()) {
            let keys = subtree(name);
            for entry in self.differing.range(&keys.start[..]..&keys.end[..])? {
                self.touched.push(name_of(entry?.0.value()));
            }
            for above in name.iter_suffixes().skip(1).take_while(|it| it.len() > self.origin.len())
            {
                if self.differing.get(&key_of(above.as_slice())[..])?.is_some() {
                    self.touched.push(above);
                }
            }
        }
        Ok(())
    }

    /// Has all names that differ planned again.
    pub fn touch_differing(&mut self) -> Result<()> {
        for entry in self.differing.iter()? {
            self.touched.push(name_of(entry?.0.value()));
        }
        Ok(())
    }

    /// Merges the two copies, which are in the same order. What differed before is touched too.
    fn compare_all(&mut self) -> Result<()> {
        if self.progress.serial.is_none() {
            // The first transfer is yet to come, and compares them.
            return Ok(());
        }
        self.touch_differing()?;
        self.differing.retain(|_, ()| false)?;
        let mut sides = [self.rows[0].iter()?, self.rows[1].iter()?];
        let mut heads = [sides[0].next().transpose()?, sides[1].next().transpose()?];
        loop {
            let order = match &heads {
                [None, None] => return Ok(()),
                [Some(_), None] => Ordering::Less,
                [None, Some(_)] => Ordering::Greater,
                [Some(primary), Some(cluster)] => primary.0.value().cmp(cluster.0.value()),
            };
            let (mut rows, mut name) = (<[Row; 2]>::default(), None);
            for side in (0..2).filter(|side| [order.is_le(), order.is_ge()][*side]) {
                let next = sides[side].next().transpose()?;
                let (key, row) =
                    std::mem::replace(&mut heads[side], next).expect("it is the lower");
                (rows[side], name) = (borsh::from_slice(row.value())?, Some(key));
            }
            if let Some(key) = name.filter(|_| rows[0].differs_from(&rows[1])) {
                self.differing.insert(key.value(), ())?;
                self.touched.push(name_of(key.value()));
            }
        }
    }

    /// Has all names with an author planned again.
    pub fn touch_authored(&mut self) -> Result<()> {
        for table in &self.authors {
            for entry in table.iter()? {
                self.touched.push(name_of(entry?.0.value()));
            }
        }
        Ok(())
    }

    /// Who has done that at or below `name`.
    pub fn author(&self, deed: Deed, name: &Name) -> Result<Option<String>> {
        let (keys, table) = (subtree(name), &self.authors[deed as usize]);
        let first = table.range(&keys.start[..]..&keys.end[..])?.next().transpose()?;
        Ok(first.map(|it| it.1.value().into()))
    }

    pub fn has_author(&self, name: &Name) -> Result<bool> {
        Ok(self.author(Deed::Change, name)?.or(self.author(Deed::Release, name)?).is_some())
    }

    pub fn set_author(&mut self, deed: Deed, name: &Name, author: &str) -> Result<()> {
        self.has_written = true;
        self.authors[deed as usize].insert(&key_of(name.as_slice())[..], author)?;
        self.touched.push(name.clone());
        Ok(())
    }

    /// At `name`, and with `below` also below it.
    pub fn forget_authors(&mut self, name: &Name, below: bool) -> Result<()> {
        if !self.has_author(name)? {
            return Ok(());
        }
        let keys = subtree(name);
        for table in &mut self.authors {
            let before = table.len()?;
            match below {
                true => table.retain_in(&keys.start[..]..&keys.end[..], |_, _| false)?,
                false => drop(table.remove(&keys.start[..])?),
            }
            self.has_written |= table.len()? != before;
        }
        Ok(())
    }

    /// How many names would be noted as recent with `names`.
    pub fn count_recent<'n>(&self, names: impl Iterator<Item = &'n Name>) -> Result<u64> {
        let mut count = self.recent.len()?;
        for name in names {
            count += u64::from(self.recent.get(&key_of(name.as_slice())[..])?.is_none());
        }
        Ok(count)
    }

    pub fn note_recent(&mut self, name: &Name, now_s: u64) -> Result<()> {
        self.has_written = true;
        self.recent.insert(&key_of(name.as_slice())[..], now_s)?;
        Ok(())
    }

    /// Reads the whole table.
    pub fn forget_recent_before(&mut self, time_s: u64) -> Result<()> {
        let before = self.recent.len()?;
        self.recent.retain(|_, noted_s| noted_s >= time_s)?;
        self.has_written |= self.recent.len()? != before;
        Ok(())
    }
}
