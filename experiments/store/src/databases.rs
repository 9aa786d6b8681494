//! Two copy-on-write B-trees, each with one table from key to value and its default durability.

use std::path::Path;

use anyhow::Result;
use heed::types::Bytes;
use redb::{ReadableDatabase, ReadableTable, TableDefinition};
use septet_zone::trie::{Changes, Key, Trie};

use crate::Store;

const TABLE: TableDefinition<&Key, &[u8]> = TableDefinition::new("zone");

pub struct Redb(redb::Database);

impl Store for Redb {
    fn create(folder: &Path, trie: &Trie) -> Result<Redb> {
        let database = redb::Database::create(folder.join("redb"))?;
        let transaction = database.begin_write()?;
        let mut table = transaction.open_table(TABLE)?;
        for (key, value) in trie.iter() {
            table.insert(key, value)?;
        }
        drop(table);
        transaction.commit()?;
        Ok(Redb(database))
    }

    fn commit(&mut self, changes: &Changes) -> Result<()> {
        let transaction = self.0.begin_write()?;
        let mut table = transaction.open_table(TABLE)?;
        for (key, value) in changes {
            match value {
                Some(value) => table.insert(key, value.as_ref())?,
                None => table.remove(key)?,
            };
        }
        drop(table);
        Ok(transaction.commit()?)
    }

    fn load(folder: &Path) -> Result<Trie> {
        let database = redb::Database::open(folder.join("redb"))?;
        let table = database.begin_read()?.open_table(TABLE)?;
        let entries = table.iter()?.map_while(Result::ok);
        Ok(Trie::from_sorted(entries.map(|(key, value)| (*key.value(), value.value().to_vec()))))
    }
}

pub struct Heed(heed::Env);

fn open(folder: &Path) -> Result<heed::Env> {
    // SAFETY: the folder is new, and nothing else touches the mapped file.
    Ok(unsafe { heed::EnvOpenOptions::new().map_size(16 << 30).open(folder) }?)
}

fn table(environment: &heed::Env) -> Result<heed::Database<'_, Bytes, Bytes>> {
    let table = environment
        .create_databases_and_commit(environment.write_txn()?, |opener, txn| {
            opener.create_database(txn, None).map(heed::CommitOrAbort::<_, ()>::Commit)
        })?;
    Ok(table.unwrap_commit())
}

impl Store for Heed {
    fn create(folder: &Path, trie: &Trie) -> Result<Heed> {
        let environment = open(folder)?;
        let table = table(&environment)?;
        let mut transaction = environment.write_txn()?;
        for (key, value) in trie.iter() {
            table.put_with_flags(&mut transaction, heed::PutFlags::APPEND, key, value)?;
        }
        transaction.commit()?;
        Ok(Heed(environment))
    }

    fn commit(&mut self, changes: &Changes) -> Result<()> {
        // With nothing to create, this commits nothing.
        let table = table(&self.0)?;
        let mut transaction = self.0.write_txn()?;
        for (key, value) in changes {
            match value {
                Some(value) => table.put(&mut transaction, key, value)?,
                None => drop(table.delete(&mut transaction, key)?),
            }
        }
        Ok(transaction.commit()?)
    }

    fn load(folder: &Path) -> Result<Trie> {
        let environment = open(folder)?;
        let table = table(&environment)?;
        let transaction = environment.read_txn()?;
        let entries = table.iter(&transaction)?.map_while(Result::ok);
        Ok(Trie::from_sorted(entries.map_while(|(key, value)| Some((key.try_into().ok()?, value)))))
    }
}
