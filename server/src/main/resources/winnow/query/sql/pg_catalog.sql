-- As much of PostgreSQL's catalog as clients ask for, over the sys schema and the listings
-- _tables, _indexes, _views, _classes and _attributes, which node.CatalogTables makes.
--
-- An oid is a bigint; a name, a "char" and an array are text.
--
-- A listing is narrowed to the relations that a query asks for only through names and oids that
-- reach the query unchanged. So take those from its columns, and do not compute them here.

CREATE VIEW pg_catalog._elements AS
SELECT oid::int8, name, sql_name, length::int2, category, array_oid::int8 FROM (VALUES
  (16, 'bool', 'boolean', 1, 'B', 1000), (17, 'bytea', 'bytea', -1, 'U', 1001),
  (19, 'name', 'name', 64, 'S', 1003), (20, 'int8', 'bigint', 8, 'N', 1016),
  (21, 'int2', 'smallint', 2, 'N', 1005), (23, 'int4', 'integer', 4, 'N', 1007),
  (25, 'text', 'text', -1, 'S', 1009), (700, 'float4', 'real', 4, 'N', 1021),
  (701, 'float8', 'double precision', 8, 'N', 1022), (1042, 'bpchar', 'character', -1, 'S', 1014),
  (1043, 'varchar', 'character varying', -1, 'S', 1015), (1082, 'date', 'date', 4, 'D', 1182),
  (1114, 'timestamp', 'timestamp without time zone', 8, 'D', 1115),
  (1184, 'timestamptz', 'timestamp with time zone', 8, 'D', 1185),
  (1186, 'interval', 'interval', 16, 'T', 1187), (1700, 'numeric', 'numeric', -1, 'N', 1231),
  (2950, 'uuid', 'uuid', 16, 'U', 2951)) t (oid, name, sql_name, length, category, array_oid);

-- Only a view's column can be an array.
CREATE VIEW pg_catalog._types AS
SELECT *, 0::int8 AS element FROM pg_catalog._elements
UNION ALL
SELECT array_oid, '_' || name, sql_name || '[]', (-1)::int2, 'A', 0::int8, oid FROM pg_catalog._elements;

CREATE VIEW pg_catalog.pg_type AS
SELECT oid, name AS typname, 11::int8 AS typnamespace, 10::int8 AS typowner, length AS typlen,
  'b' AS typtype, category AS typcategory, true AS typisdefined, ',' AS typdelim, 0::int8 AS typrelid,
  element AS typelem, array_oid AS typarray, stem || 'in' AS typinput, stem || 'out' AS typoutput,
  stem || joint || 'recv' AS typreceive, stem || joint || 'send' AS typsend, _storage(oid, length) AS typstorage,
  false AS typnotnull,
  0::int8 AS typbasetype, -1 AS typtypmod, 0 AS typndims, 0::int8 AS typcollation,
  NULL AS typdefault, NULL AS typacl
FROM (SELECT *, CASE WHEN category IN ('D', 'T') OR name IN ('numeric', 'uuid') THEN '_' ELSE '' END AS joint,
  CASE category WHEN 'A' THEN 'array_' ELSE name END AS stem
  FROM pg_catalog._types) t;

CREATE VIEW pg_catalog.pg_namespace AS
SELECT oid::int8, nspname, 10::int8 AS nspowner,
  CASE nspname WHEN 'public' THEN '{winnow=UC/winnow,=U/winnow}' END AS nspacl FROM (VALUES
  (11, 'pg_catalog'), (2200, 'public'), (2201, 'raw'), (2202, 'excluded'), (2203, 'sys'),
  (2204, 'information_schema'), (2205, 'latest')) n (oid, nspname);

CREATE VIEW pg_catalog.pg_class AS
SELECT oid, name AS relname,
  CASE schema WHEN 'public' THEN 2200 WHEN 'raw' THEN 2201 WHEN 'latest' THEN 2205 ELSE 2202 END::int8 AS relnamespace,
  0::int8 AS reltype, 0::int8 AS reloftype, 10::int8 AS relowner,
  CASE kind WHEN 'r' THEN 2 WHEN 'i' THEN 403 ELSE 0 END::int8 AS relam,
  0::int8 AS reltablespace, 0 AS relpages, -1::real AS reltuples, 0::int8 AS reltoastrelid,
  kind = 'r' AS relhasindex, false AS relisshared, 'p' AS relpersistence, kind AS relkind,
  columns::int2 AS relnatts, 0::int2 AS relchecks,
  false AS relhasrules, false AS relhastriggers, false AS relhassubclass, false AS relrowsecurity,
  false AS relforcerowsecurity, true AS relispopulated, 'd' AS relreplident, false AS relispartition,
  CASE WHEN schema = 'public' AND kind <> 'i' THEN acl END AS relacl, 0 AS relallvisible,
  0::int8 AS relfrozenxid, 0::int8 AS relminmxid, NULL AS reloptions, NULL AS relpartbound
FROM pg_catalog._classes c LEFT JOIN pg_catalog._acls a ON a.relation = c.relation;

CREATE VIEW pg_catalog.pg_attribute AS
SELECT attrelid, attname, atttypid, -1 AS attstattarget, length AS attlen, attnum::int2, 0 AS attndims,
  _typmod(atttypid, digits, scale) AS atttypmod, _storage(atttypid, length) AS attstorage,
  CASE WHEN length = 8 OR atttypid = 1186 THEN 'd' WHEN length = 2 THEN 's' WHEN length IN (1, 16, 64) THEN 'c'
    ELSE 'i' END AS attalign, false AS atthasmissing, NULL AS attmissingval,
  '' AS attcompression, attnotnull,
  default_text IS NOT NULL AS atthasdef, '' AS attidentity, '' AS attgenerated, false AS attisdropped, true AS attislocal,
  0 AS attinhcount, 0::int8 AS attcollation, NULL AS attacl, NULL AS attoptions, NULL AS attfdwoptions
FROM pg_catalog._attributes JOIN pg_catalog._types t ON t.oid = atttypid;

CREATE VIEW pg_catalog.pg_index AS
SELECT index_oid AS indexrelid, relid AS indrelid, keys::int2 AS indnatts, keys::int2 AS indnkeyatts,
  is_key AS indisunique, false AS indnullsnotdistinct, is_key AS indisprimary, false AS indisexclusion,
  true AS indimmediate, false AS indisclustered, true AS indisvalid, true AS indisready,
  false AS indisreplident, key_numbers AS indkey, btrim(repeat('0 ', keys::int)) AS indcollation,
  btrim(repeat('0 ', keys::int)) AS indclass, btrim(repeat('0 ', keys::int)) AS indoption, NULL AS indexprs,
  NULL AS indpred
FROM pg_catalog._indexes;

CREATE VIEW pg_catalog.pg_constraint AS
SELECT constraint_oid AS oid, key_name AS conname, 2200::int8 AS connamespace, 'p' AS contype,
  false AS condeferrable, false AS condeferred, true AS convalidated, relid AS conrelid,
  0::int8 AS contypid, index_oid AS conindid, 0::int8 AS conparentid, 0::int8 AS confrelid,
  ' ' AS confupdtype, ' ' AS confdeltype, ' ' AS confmatchtype,
  '{' || replace(key_numbers, ' ', ',') || '}' AS conkey, NULL AS confkey, NULL AS conbin,
  true AS conislocal, 0 AS coninhcount, true AS connoinherit
FROM pg_catalog._tables;

CREATE VIEW pg_catalog.pg_am AS
SELECT oid::int8, amname, amtype, '-' AS amhandler
FROM (VALUES (2, 'heap', 't'), (403, 'btree', 'i')) a (oid, amname, amtype);

CREATE VIEW pg_catalog.pg_database AS
SELECT 5::int8 AS oid, 'winnow' AS datname, 10::int8 AS datdba, 6 AS encoding, 'c' AS datlocprovider,
  false AS datistemplate, true AS datallowconn, -1 AS datconnlimit, 1663::int8 AS dattablespace,
  'C' AS datcollate, 'C' AS datctype, NULL AS daticulocale, NULL AS datcollversion,
  0::int8 AS datfrozenxid, 0::int8 AS datminmxid, NULL AS datacl;

CREATE VIEW pg_catalog.pg_tablespace AS
SELECT 1663::int8 AS oid, 'pg_default' AS spcname, 10::int8 AS spcowner, NULL AS spcacl, NULL AS spcoptions;

CREATE VIEW pg_catalog.pg_roles AS
SELECT name AS rolname, admin AS rolsuper, true AS rolinherit, admin AS rolcreaterole,
  false AS rolcreatedb, login AS rolcanlogin, false AS rolreplication, connection_limit::int AS rolconnlimit,
  nullif(valid_until, 'infinity') AS rolvaliduntil, false AS rolbypassrls,
  9 + row_number() OVER (ORDER BY name <> 'winnow', name) AS oid
FROM (SELECT name, rights LIKE '%admin%', connection_limit, login, valid_until FROM sys.roles
  UNION ALL
  SELECT 'winnow', true, -1, true, 'infinity' WHERE NOT EXISTS (SELECT FROM sys.roles WHERE name = 'winnow')
) r (name, admin, connection_limit, login, valid_until);

CREATE VIEW pg_catalog.pg_user AS
SELECT rolname AS usename, oid AS usesysid, rolcreatedb AS usecreatedb, rolsuper AS usesuper
FROM pg_catalog.pg_roles;

CREATE VIEW pg_catalog.pg_tables AS
SELECT 'public' AS schemaname, name AS tablename, 'winnow' AS tableowner, NULL AS tablespace,
  true AS hasindexes, false AS hasrules, false AS hastriggers, false AS rowsecurity
FROM pg_catalog._tables;

CREATE VIEW pg_catalog.pg_views AS
SELECT 'public' AS schemaname, name AS viewname, 'winnow' AS viewowner, definition || ';' AS definition
FROM sys.views WHERE NOT materialized;

CREATE VIEW pg_catalog.pg_matviews AS
SELECT 'public' AS schemaname, name AS matviewname, 'winnow' AS matviewowner, NULL AS tablespace,
  false AS hasindexes, true AS ispopulated, definition || ';' AS definition
FROM sys.views WHERE materialized;

CREATE VIEW pg_catalog.pg_settings AS
SELECT * FROM (VALUES
  ('application_name', current_setting('application_name', true)),
  ('client_encoding', current_setting('client_encoding', true)),
  ('DateStyle', current_setting('DateStyle', true)),
  ('default_transaction_isolation', current_setting('default_transaction_isolation', true)),
  ('max_identifier_length', current_setting('max_identifier_length', true)),
  ('max_index_keys', current_setting('max_index_keys', true)),
  ('search_path', current_setting('search_path', true)),
  ('server_version', current_setting('server_version', true)),
  ('server_version_num', current_setting('server_version_num', true)),
  ('standard_conforming_strings', current_setting('standard_conforming_strings', true)),
  ('statement_timeout', current_setting('statement_timeout', true)),
  ('TimeZone', current_setting('TimeZone', true))) s (name, setting);

CREATE VIEW pg_catalog.pg_get_keywords AS
SELECT * FROM unnest('{analyse,analyze,concurrently,do,freeze,ilike,isnull,limit,notnull,offset,
  returning,variadic,verbose}'::text[]) word;

CREATE VIEW pg_catalog.pg_attrdef AS
SELECT (attrelid / 8 * 1601 + attnum) % 4294967291 AS oid,
  attrelid AS adrelid, attnum::int2 AS adnum, default_text AS adbin
FROM pg_catalog._attributes WHERE default_text IS NOT NULL;

-- information_schema

CREATE VIEW information_schema.schemata AS
SELECT 'winnow' AS catalog_name, nspname AS schema_name, 'winnow' AS schema_owner
FROM pg_catalog.pg_namespace;

CREATE VIEW information_schema.tables AS
SELECT 'winnow' AS table_catalog, nspname AS table_schema, relname AS table_name,
  CASE relkind WHEN 'r' THEN 'BASE TABLE' ELSE 'VIEW' END AS table_type,
  CASE relkind WHEN 'r' THEN 'YES' ELSE 'NO' END AS is_insertable_into
FROM pg_catalog.pg_class JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace WHERE relkind <> 'i';

CREATE VIEW information_schema.views AS
SELECT 'winnow' AS table_catalog, schemaname AS table_schema, viewname AS table_name,
  definition AS view_definition, 'NONE' AS check_option, 'NO' AS is_updatable, 'NO' AS is_insertable_into
FROM pg_catalog.pg_views;

CREATE VIEW information_schema.table_privileges AS
SELECT 'winnow' AS grantor, CASE role WHEN 'public' THEN 'PUBLIC' ELSE role END AS grantee,
  'winnow' AS table_catalog, 'public' AS table_schema, relation AS table_name,
  privilege AS privilege_type, 'NO' AS is_grantable
FROM sys.grants;

CREATE VIEW information_schema.role_table_grants AS
SELECT * FROM information_schema.table_privileges WHERE grantee <> 'PUBLIC';

CREATE VIEW information_schema.columns AS
SELECT 'winnow' AS table_catalog, nspname AS table_schema, relname AS table_name, attname AS column_name,
  attnum::int AS ordinal_position, adbin AS column_default,
  CASE WHEN attnotnull THEN 'NO' ELSE 'YES' END AS is_nullable,
  CASE category WHEN 'A' THEN 'ARRAY' ELSE sql_name END AS data_type,
  CASE WHEN category = 'S' AND atttypmod >= 0 THEN atttypmod - 4 END AS character_maximum_length,
  CASE atttypid WHEN 21 THEN 16 WHEN 23 THEN 32 WHEN 20 THEN 64 WHEN 700 THEN 24 WHEN 701 THEN 53
    WHEN 1700 THEN (nullif(atttypmod, -1) - 4) / 65536 END AS numeric_precision,
  CASE WHEN atttypid = 1700 THEN 10 WHEN category = 'N' THEN 2 END AS numeric_precision_radix,
  CASE WHEN atttypid IN (20, 21, 23) THEN 0 WHEN atttypid = 1700 THEN (nullif(atttypmod, -1) - 4) % 65536
    END AS numeric_scale,
  CASE WHEN atttypid = 1082 THEN 0 WHEN category = 'D' THEN 6 END AS datetime_precision,
  NULL AS collation_name, 'pg_catalog' AS udt_schema, t.name AS udt_name, 'NO' AS is_identity,
  'NEVER' AS is_generated
FROM pg_catalog.pg_attribute
JOIN pg_catalog.pg_class c ON c.oid = attrelid
JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
JOIN pg_catalog._types t ON t.oid = atttypid
LEFT JOIN pg_catalog.pg_attrdef ON adrelid = attrelid AND adnum = attnum
WHERE relkind <> 'i';

CREATE VIEW information_schema.table_constraints AS
SELECT 'winnow' AS constraint_catalog, 'public' AS constraint_schema, key_name AS constraint_name,
  'winnow' AS table_catalog, 'public' AS table_schema, name AS table_name,
  'PRIMARY KEY' AS constraint_type, 'NO' AS is_deferrable, 'NO' AS initially_deferred
FROM pg_catalog._tables;

CREATE VIEW information_schema.key_column_usage AS
SELECT 'winnow' AS constraint_catalog, 'public' AS constraint_schema,
  key_name AS constraint_name, 'winnow' AS table_catalog, 'public' AS table_schema,
  name AS table_name, attname AS column_name, attnum::int AS ordinal_position,
  NULL::int AS position_in_unique_constraint
FROM pg_catalog._attributes JOIN pg_catalog._tables ON attrelid = index_oid;

-- Functions. $1, $2 and so on are their arguments.

CREATE FUNCTION quote_nullable(value) RETURN coalesce(quote_literal($1::text), 'NULL');
CREATE FUNCTION _overlaps(start, finish, other_start, other_finish) RETURN CASE
  WHEN least($1, $2) > least($3, $4) THEN CASE WHEN num_nulls($3, $4) > 0 THEN NULL
    WHEN least($1, $2) < greatest($3, $4) THEN true WHEN num_nulls($1, $2) = 0 THEN false END
  WHEN least($1, $2) < least($3, $4) THEN CASE WHEN num_nulls($1, $2) > 0 THEN NULL
    WHEN least($3, $4) < greatest($1, $2) THEN true WHEN num_nulls($3, $4) = 0 THEN false END
  WHEN num_nulls($1, $2, $3, $4) = 0 THEN true END;
CREATE FUNCTION version() RETURN 'PostgreSQL ' || current_setting('server_version')
  || ' (Winnow ' || current_setting('winnow.release') || ')';
CREATE FUNCTION current_database() RETURN 'winnow';
CREATE FUNCTION current_catalog() RETURN 'winnow';
CREATE FUNCTION current_schema() RETURN 'public';
CREATE FUNCTION current_schemas(implicit) RETURN
  CASE WHEN $1 THEN '{pg_catalog,public}' ELSE '{public}' END;
CREATE FUNCTION pg_is_in_recovery() RETURN false;
CREATE FUNCTION pg_encoding_to_char(encoding) RETURN CASE $1 WHEN 6 THEN 'UTF8' ELSE '' END;
CREATE FUNCTION pg_get_userbyid(role) RETURN (SELECT rolname FROM pg_catalog.pg_roles WHERE oid = $1);
CREATE FUNCTION has_database_privilege(database, privilege) RETURN upper($2) = 'CONNECT';
CREATE FUNCTION pg_table_is_visible(class) RETURN $1::int8 % 8 < 3;
CREATE FUNCTION pg_type_is_visible(type) RETURN true;
CREATE FUNCTION pg_get_expr(tree, class) RETURN $1::text;
CREATE FUNCTION pg_get_expr(tree, class, pretty) RETURN $1::text;

-- Nothing has a comment or a size in pages.
CREATE FUNCTION obj_description(object, catalog) RETURN NULL;
CREATE FUNCTION obj_description(object) RETURN NULL;
CREATE FUNCTION shobj_description(object, catalog) RETURN NULL;
CREATE FUNCTION col_description(class, number) RETURN NULL;
CREATE FUNCTION pg_table_size(class) RETURN NULL::int8;
CREATE FUNCTION pg_database_size(database) RETURN NULL::int8;

CREATE FUNCTION pg_size_pretty(bytes) RETURN CASE
  WHEN abs($1::numeric) < 10240 THEN $1::numeric || ' bytes'
  WHEN abs($1::numeric) < 10485248 THEN round($1::numeric / 1024) || ' kB'
  WHEN abs($1::numeric) < 10736893952 THEN round($1::numeric / 1048576) || ' MB'
  WHEN abs($1::numeric) < 10994579406848 THEN round($1::numeric / 1073741824) || ' GB'
  WHEN abs($1::numeric) < 11258449312612352 THEN round($1::numeric / 1099511627776) || ' TB'
  ELSE round($1::numeric / 1125899906842624) || ' PB' END;

CREATE FUNCTION format_type(type, modifier) RETURN
  (SELECT sql_name FROM pg_catalog._types WHERE oid = $1) || CASE
    WHEN $2::int IS NULL OR $2::int < 0 THEN ''
    WHEN $1 = 1700 THEN '(' || ($2::int - 4) / 65536 || ',' || ($2::int - 4) % 65536 || ')'
    ELSE '(' || $2::int - 4 || ')' END;

CREATE FUNCTION _storage(type, length) RETURN CASE WHEN $1 = 1700 THEN 'm' WHEN $2 < 0 THEN 'x' ELSE 'p' END;
CREATE FUNCTION _typmod(type, digits, scale) RETURN
  CASE WHEN $2 < 0 THEN -1 WHEN $1 = 1700 THEN $2 * 65536 + $3 + 4 ELSE $2 + 4 END::int;

-- A relation may be given by its oid or its name.
CREATE FUNCTION _class(class) RETURN
  (SELECT CASE WHEN given ~ '^[0-9]+$' THEN given::int8 ELSE to_regclass(given) END FROM (SELECT $1::text) once (given));
CREATE FUNCTION pg_get_viewdef(class) RETURN
  (SELECT definition || ';' FROM pg_catalog._views WHERE relid = _class($1));
CREATE FUNCTION pg_get_viewdef(class, pretty) RETURN pg_get_viewdef($1);

-- Each privilege by its relation's oid and by its qualified name. Nothing here can fail, so a
-- subquery on it needs no guard, and a query may have many.
CREATE VIEW pg_catalog._privileges AS
SELECT given, role, held
FROM (
  SELECT oid_text, relation, kind FROM pg_catalog._classes WHERE kind <> 'i'
  UNION ALL
  SELECT qualified, relation, kind FROM pg_catalog._classes WHERE kind <> 'i') c (given, name, kind)
JOIN (
  SELECT relation, role,
    privilege || CASE WHEN strpos(rights, 'admin') > 0 THEN ',' || privilege || ' WITH GRANT OPTION' ELSE '' END
  FROM sys.privileges JOIN sys.roles r ON r.name = role
  UNION ALL
  SELECT relation, role, privilege FROM sys.grants WHERE role = 'public') p (relation, role, held) ON relation = c.name
WHERE kind = 'r' OR starts_with(held, 'SELECT');

CREATE FUNCTION _in_public(class) RETURN
  CASE WHEN $1 ~ '^[0-9]+$' THEN pg_table_is_visible($1) ELSE starts_with(_qualified($1), 'public.') END;

-- A user who is no role is on a cluster without passwords.
CREATE FUNCTION has_table_privilege(role, class, privileges) RETURN CASE
  WHEN _known_role(CASE WHEN $1 = current_user THEN 'public' ELSE $1 END) IS NOT NULL
    AND _known_relation($2::text) IS NOT NULL AND _require_privileges($3) THEN
    $1 = current_user AND NOT EXISTS (SELECT FROM sys.roles WHERE name = $1)
      AND (upper($3) ~ 'SELECT' OR upper($3) ~ 'INSERT' AND _in_public($2::text))
    OR EXISTS (SELECT FROM pg_catalog._privileges WHERE role = $1 AND _asks_for($3, held)
      AND given = CASE WHEN $2::text ~ '^[0-9]+$' THEN $2::text ELSE _qualified($2::text) END) END;
CREATE FUNCTION has_table_privilege(class, privileges) RETURN has_table_privilege(current_user, $1, $2);

CREATE FUNCTION pg_get_constraintdef(constraint_oid) RETURN
  (SELECT 'PRIMARY KEY (' || key_names || ')' FROM pg_catalog._tables WHERE constraint_oid = $1);
CREATE FUNCTION pg_get_constraintdef(constraint_oid, pretty) RETURN pg_get_constraintdef($1);

CREATE FUNCTION _indexdef(name, index_name, key_names, is_key) RETURN
  CASE WHEN $4 THEN 'CREATE UNIQUE INDEX ' ELSE 'CREATE INDEX ' END || quote_ident($2)
  || ' ON public.' || quote_ident($1) || ' USING btree (' || $3 || ')';
CREATE FUNCTION pg_get_indexdef(index) RETURN
  (SELECT _indexdef(name, index_name, key_names, is_key) FROM pg_catalog._indexes WHERE index_oid = $1);
CREATE FUNCTION pg_get_indexdef(index, number, pretty) RETURN CASE WHEN $2 = 0 THEN pg_get_indexdef($1)
  ELSE (SELECT quote_ident(attname) FROM pg_catalog._attributes
    WHERE attrelid = $1 AND attrelid % 8 = 1 AND attnum = $2) END;

-- A cast to regclass and its kin is to_regclass from a name, and _regclass_name from an oid.

-- With min the subquery cannot fail, so it needs no guard, and is computed apart from the outer rows.
CREATE FUNCTION to_regclass(name) RETURN CASE replace($1, 'pg_catalog.', '')
  WHEN 'pg_type' THEN 1247 WHEN 'pg_class' THEN 1259 WHEN 'pg_constraint' THEN 2606
  ELSE (SELECT coalesce(min(oid) FILTER (WHERE kind <> 'i'), min(oid))
    FROM pg_catalog._classes WHERE qualified = _qualified($1)) END;
CREATE FUNCTION _as_regclass(name) RETURN _listed(coalesce(to_regclass(_known_relation($1)), 0)::int8, $1);
CREATE FUNCTION _regclass_name(class) RETURN
  (SELECT CASE schema WHEN 'public' THEN '' ELSE schema || '.' END || quote_ident(name)
    FROM pg_catalog._classes WHERE oid = $1);
CREATE FUNCTION to_regtype(name) RETURN
  (SELECT oid FROM pg_catalog._types WHERE lower($1) IN (name, sql_name));
CREATE FUNCTION _regtype_name(type) RETURN format_type($1, -1);
CREATE FUNCTION to_regnamespace(name) RETURN (SELECT oid FROM pg_catalog.pg_namespace WHERE nspname = $1);
CREATE FUNCTION _regnamespace_name(namespace) RETURN
  (SELECT nspname FROM pg_catalog.pg_namespace WHERE oid = $1);

-- The catalog's arrays are '{1,2}', counted from 1, or '1 2', counted from 0.

CREATE FUNCTION _elements(list) RETURN
  CASE WHEN $1 LIKE '{%' THEN btrim($1, '{}') ELSE replace($1, ' ', ',') END;
CREATE FUNCTION _braced(list) RETURN '{' || _elements($1) || '}';
CREATE FUNCTION _first_index(list) RETURN ($1 LIKE '{%')::int;
CREATE FUNCTION _element(list, place) RETURN
  nullif(split_part(_elements($1), ',', CASE WHEN $2 > 0 THEN $2::int END), '');
CREATE FUNCTION _subscript(list, index) RETURN _element($1, $2 + 1 - _first_index($1));
CREATE FUNCTION _holds(list, value) RETURN strpos(',' || _elements($1) || ',', ',' || $2::text || ',') > 0;
CREATE FUNCTION _quoted(value) RETURN CASE WHEN $1 IS NULL THEN 'NULL'
  WHEN $1::text ~ '^\w+$' AND lower($1::text) <> 'null' THEN $1::text
  ELSE '"' || replace(replace($1::text, '\', '\\'), '"', '\"') || '"' END;
CREATE FUNCTION _joined(list, separator) RETURN regexp_replace(
  regexp_replace($1, '^\{"?|"?\}$', '', 'g'), '"?,"?', $2, 'g');
CREATE FUNCTION _count(list) RETURN
  length($1) - length(replace(_elements($1), ',', '')) + 1 - 2 * _first_index($1) - ($1 = '{}')::int;
