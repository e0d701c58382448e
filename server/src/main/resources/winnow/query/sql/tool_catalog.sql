-- The rest of the catalog that pg_dump, migration tools and BI tools read. It builds on pg_catalog.sql.

CREATE VIEW pg_catalog.pg_indexes AS
SELECT 'public' AS schemaname, name AS tablename, index_name AS indexname, NULL AS tablespace,
  _indexdef(name, index_name, key_names, is_key) AS indexdef
FROM pg_catalog._indexes;

CREATE VIEW pg_catalog.pg_stat_user_tables AS
SELECT relid, 'public' AS schemaname, t.name AS relname, winners AS n_live_tup, 0::int8 AS n_dead_tup
FROM pg_catalog._tables t LEFT JOIN sys.tables s ON s.name = t.name;

CREATE VIEW pg_catalog.pg_statio_all_tables AS
SELECT relid, 'public' AS schemaname, name AS relname FROM pg_catalog._tables;

CREATE VIEW information_schema.constraint_column_usage AS
SELECT table_catalog, table_schema, table_name, column_name, constraint_catalog, constraint_schema, constraint_name
FROM information_schema.key_column_usage;

CREATE VIEW pg_catalog._acls AS
SELECT relation, '{winnow=arwdDxt/winnow,' || string_agg(_quoted(item), ',' ORDER BY item) || '}' AS acl
FROM (
  SELECT relation, CASE role WHEN 'public' THEN '' ELSE quote_ident(role) END || '='
    || string_agg(CASE privilege WHEN 'SELECT' THEN 'r' ELSE 'a' END, '' ORDER BY privilege) || '/winnow'
  FROM sys.grants WHERE role <> 'winnow' GROUP BY relation, role) g (relation, item)
GROUP BY relation;

-- The schemas raw, excluded and sys show as members of a built-in extension, so that dumps leave them out.

CREATE VIEW pg_catalog.pg_extension AS
SELECT 9000::int8 AS oid, 'winnow' AS extname, 10::int8 AS extowner, 11::int8 AS extnamespace,
  false AS extrelocatable, '1.0' AS extversion, NULL AS extconfig, NULL AS extcondition;

CREATE VIEW pg_catalog.pg_depend AS
SELECT classid::int8, objid, 0 AS objsubid, refclassid::int8, refobjid::int8, 0 AS refobjsubid, deptype FROM (
  SELECT 'pg_namespace'::regclass, oid, 'pg_extension'::regclass, 9000, 'e'
  FROM pg_catalog.pg_namespace WHERE nspname IN ('raw', 'excluded', 'latest', 'sys')
  UNION ALL
  SELECT 'pg_class'::regclass, oid, 'pg_extension'::regclass, 9000, 'e'
  FROM pg_catalog._classes WHERE schema <> 'public'
  UNION ALL
  SELECT 'pg_class'::regclass, v.oid, 'pg_class'::regclass, r.oid, 'n'
  FROM sys.view_reads reads
  JOIN pg_catalog._classes v ON v.relation = view_name
  JOIN pg_catalog._classes r ON r.relation = reads.relation AND r.schema = 'public' AND r.kind <> 'i'
) d (classid, objid, refclassid, refobjid, deptype);

CREATE VIEW pg_catalog.pg_available_extensions AS
SELECT extname AS name, extversion AS default_version, extversion AS installed_version, NULL AS comment
FROM pg_catalog.pg_extension;

-- It stands for pg_proc where that is joined to a type. As in pg_type, a function's name is its oid.
CREATE VIEW pg_catalog._type_functions AS
SELECT DISTINCT name AS oid, name AS proname, 11::int8 AS pronamespace
FROM pg_catalog.pg_type, unnest(ARRAY[typinput, typoutput, typreceive, typsend]) name;

CREATE VIEW information_schema.character_sets AS
SELECT NULL AS character_set_catalog, NULL AS character_set_schema, 'UTF8' AS character_set_name,
  'UCS' AS character_repertoire, 'UTF8' AS form_of_use, 'winnow' AS default_collate_catalog,
  'pg_catalog' AS default_collate_schema, 'C' AS default_collate_name;

-- Kinds of object that Winnow never has.

CREATE TABLE pg_catalog.pg_amop (oid oid, amopfamily oid);
CREATE TABLE pg_catalog.pg_amproc (oid oid, amprocfamily oid);
CREATE TABLE pg_catalog.pg_auth_members (roleid oid, member oid, grantor oid, admin_option bool);
CREATE TABLE pg_catalog.pg_cast (oid oid, castsource oid, casttarget oid, castfunc oid, castcontext text,
  castmethod text);
CREATE TABLE pg_catalog.pg_collation (oid oid, collname text, collnamespace oid, collowner oid, collencoding int);
CREATE TABLE pg_catalog.pg_conversion (oid oid, conname text, connamespace oid, conowner oid, contoencoding int);
CREATE TABLE pg_catalog.pg_db_role_setting (setdatabase oid, setrole oid, setconfig text);
CREATE TABLE pg_catalog.pg_default_acl (oid oid, defaclrole oid, defaclnamespace oid, defaclobjtype text,
  defaclacl text);
CREATE TABLE pg_catalog.pg_description (objoid oid, classoid oid, objsubid int, description text);
CREATE TABLE pg_catalog.pg_enum (oid oid, enumtypid oid, enumsortorder real, enumlabel text);
CREATE TABLE pg_catalog.pg_event_trigger (oid oid, evtname text, evtevent text, evtowner oid, evtfoid oid,
  evtenabled text, evttags text);
CREATE TABLE pg_catalog.pg_foreign_data_wrapper (oid oid, fdwname text, fdwowner oid, fdwhandler oid,
  fdwvalidator oid, fdwacl text, fdwoptions text);
CREATE TABLE pg_catalog.pg_foreign_server (oid oid, srvname text, srvowner oid, srvfdw oid, srvtype text,
  srvversion text, srvacl text, srvoptions text);
CREATE TABLE pg_catalog.pg_foreign_table (ftrelid oid, ftserver oid, ftoptions text);
CREATE TABLE pg_catalog.pg_inherits (inhrelid oid, inhparent oid, inhseqno int, inhdetachpending bool);
CREATE TABLE pg_catalog.pg_init_privs (objoid oid, classoid oid, objsubid int, privtype text, initprivs text);
CREATE TABLE pg_catalog.pg_language (oid oid, lanname text, lanowner oid, lanispl bool, lanpltrusted bool,
  lanplcallfoid oid, laninline oid, lanvalidator oid, lanacl text);
CREATE TABLE pg_catalog.pg_largeobject_metadata (oid oid, lomowner oid, lomacl text);
CREATE TABLE pg_catalog.pg_opclass (oid oid, opcmethod oid, opcname text, opcnamespace oid, opcowner oid,
  opcdefault bool);
CREATE TABLE pg_catalog.pg_operator (oid oid, oprname text, oprnamespace oid, oprowner oid, oprkind text,
  oprleft oid, oprright oid, oprcode oid);
CREATE TABLE pg_catalog.pg_opfamily (oid oid, opfmethod oid, opfname text, opfnamespace oid, opfowner oid);
CREATE TABLE pg_catalog.pg_partitioned_table (partrelid oid, partstrat text, partattrs text, partclass text);
CREATE TABLE pg_catalog.pg_policies (schemaname text, tablename text, policyname text, permissive text,
  roles text, cmd text, qual text, with_check text);
CREATE TABLE pg_catalog.pg_policy (oid oid, polname text, polrelid oid, polcmd text, polpermissive bool,
  polroles text, polqual text, polwithcheck text);
CREATE TABLE pg_catalog.pg_proc (oid oid, proname text, pronamespace oid, proowner oid, prolang oid, prokind text,
  pronargs int2, prorettype oid, proargtypes text, proargnames text, proargmodes text, proallargtypes text,
  proacl text);
CREATE TABLE pg_catalog.pg_publication (oid oid, pubname text, pubowner oid, puballtables bool, pubinsert bool,
  pubupdate bool, pubdelete bool, pubtruncate bool, pubviaroot bool);
CREATE TABLE pg_catalog.pg_publication_namespace (oid oid, pnpubid oid, pnnspid oid);
CREATE TABLE pg_catalog.pg_publication_rel (oid oid, prpubid oid, prrelid oid, prqual text, prattrs text);
CREATE TABLE pg_catalog.pg_range (rngtypid oid, rngsubtype oid, rngmultitypid oid);
CREATE TABLE pg_catalog.pg_rewrite (oid oid, rulename text, ev_class oid, ev_type text, ev_enabled text,
  is_instead bool);
CREATE TABLE pg_catalog.pg_seclabels (objoid oid, classoid oid, objsubid int, provider text, label text);
CREATE TABLE pg_catalog.pg_sequence (seqrelid oid, seqtypid oid, seqstart int8, seqincrement int8,
  seqmax int8, seqmin int8, seqcache int8, seqcycle bool);
CREATE TABLE pg_catalog.pg_shdescription (objoid oid, classoid oid, description text);
CREATE TABLE pg_catalog.pg_shseclabel (objoid oid, classoid oid, provider text, label text);
CREATE TABLE pg_catalog.pg_statistic_ext (oid oid, stxrelid oid, stxname text, stxnamespace oid, stxowner oid,
  stxstattarget int, stxkind text);
CREATE TABLE pg_catalog.pg_subscription (oid oid, subdbid oid, subname text, subowner oid, subconninfo text,
  subslotname text, subsynccommit text, subpublications text, subbinary bool, substream bool,
  subtwophasestate text, subdisableonerr bool, subenabled bool);
CREATE TABLE pg_catalog.pg_transform (oid oid, trftype oid, trflang oid, trffromsql oid, trftosql oid);
CREATE TABLE pg_catalog.pg_trigger (oid oid, tgrelid oid, tgparentid oid, tgname text, tgfoid oid, tgenabled text,
  tgisinternal bool);
CREATE TABLE pg_catalog.pg_ts_config (oid oid, cfgname text, cfgnamespace oid, cfgowner oid, cfgparser oid);
CREATE TABLE pg_catalog.pg_ts_dict (oid oid, dictname text, dictnamespace oid, dictowner oid, dicttemplate oid,
  dictinitoption text);
CREATE TABLE pg_catalog.pg_ts_parser (oid oid, prsname text, prsnamespace oid, prsstart oid, prstoken oid,
  prsend oid, prsheadline oid, prslextype oid);
CREATE TABLE pg_catalog.pg_ts_template (oid oid, tmplname text, tmplnamespace oid, tmplinit oid, tmpllexize oid);
CREATE TABLE information_schema.referential_constraints (constraint_catalog text, constraint_schema text,
  constraint_name text, unique_constraint_schema text, unique_constraint_name text, update_rule text,
  delete_rule text);
CREATE TABLE information_schema.routines (routine_catalog text, routine_schema text, routine_name text,
  routine_type text, data_type text);
CREATE TABLE information_schema.sequences (sequence_catalog text, sequence_schema text, sequence_name text);

-- Nothing has options, so this function's rows are none.
CREATE VIEW pg_catalog.pg_options_to_table AS SELECT '' AS option_name, '' AS option_value WHERE false;

CREATE FUNCTION pg_get_partkeydef(class) RETURN NULL;
CREATE FUNCTION pg_get_ruledef(rule) RETURN NULL;
CREATE FUNCTION pg_get_triggerdef(trigger) RETURN NULL;
CREATE FUNCTION pg_get_triggerdef(trigger, pretty) RETURN NULL;
CREATE FUNCTION pg_get_serial_sequence(class, name) RETURN NULL;
CREATE FUNCTION pg_tablespace_location(tablespace) RETURN '';
CREATE FUNCTION pg_stat_get_numscans(class) RETURN NULL::int8;
CREATE FUNCTION pg_relation_size(class) RETURN NULL::int8;
CREATE FUNCTION pg_total_relation_size(class) RETURN NULL::int8;
CREATE FUNCTION pg_indexes_size(class) RETURN NULL::int8;
CREATE FUNCTION pg_my_temp_schema() RETURN 0::int8;
CREATE FUNCTION pg_is_other_temp_schema(namespace) RETURN false;

CREATE FUNCTION acldefault(kind, owner) RETURN CASE $1
  WHEN 'r' THEN '{winnow=arwdDxt/winnow}' WHEN 'n' THEN '{winnow=UC/winnow}'
  WHEN 'T' THEN '{=U/winnow,winnow=U/winnow}' WHEN 'd' THEN '{=Tc/winnow,winnow=CTc/winnow}' END;

-- Rights are on whole tables. Every role may use every schema, and admins may create in public.
CREATE FUNCTION has_any_column_privilege(role, class, privileges) RETURN has_table_privilege($1, $2, $3);
CREATE FUNCTION has_any_column_privilege(class, privileges) RETURN has_table_privilege($1, $2);
CREATE FUNCTION has_column_privilege(role, class, name, privileges) RETURN has_table_privilege($1, $2, $4);
CREATE FUNCTION has_column_privilege(class, name, privileges) RETURN has_table_privilege($1, $3);
CREATE FUNCTION has_schema_privilege(role, namespace, privileges) RETURN strpos(upper($3), 'USAGE') > 0
  OR $2::text IN ('public', '2200') AND EXISTS (SELECT FROM pg_catalog.pg_roles WHERE rolname = $1 AND rolsuper);
CREATE FUNCTION has_schema_privilege(namespace, privileges) RETURN has_schema_privilege(current_user, $1, $2);

CREATE FUNCTION array_lower(list, dimension) RETURN CASE WHEN array_length($1, $2) > 0 THEN 1 END;

-- The same for the catalog's own arrays.
CREATE FUNCTION _array_length(list, dimension) RETURN CASE WHEN $2 = 1 THEN nullif(_count($1), 0) END;
CREATE FUNCTION _array_lower(list, dimension) RETURN CASE WHEN _array_length($1, $2) > 0 THEN _first_index($1) END;
CREATE FUNCTION _array_upper(list, dimension) RETURN _array_length($1, $2) + _first_index($1) - 1;
CREATE FUNCTION _array_remove(list, value) RETURN
  '{' || btrim(replace(',' || _elements($1) || ',', ',' || _quoted($2::text) || ',', ','), ',') || '}';

-- It splits at the dots that an even number of quotes follows.
CREATE FUNCTION parse_ident(name) RETURN string_to_array(
  (SELECT string_agg(CASE WHEN part LIKE '"%"' THEN replace(substr(part, 2, length(part) - 2), '""', '"')
      ELSE lower(part) END, chr(1) ORDER BY place)
    FROM regexp_split_to_table(btrim($1), '\s*\.\s*(?=(?:[^"]*"[^"]*")*[^"]*$)') WITH ORDINALITY p (part, place)),
  chr(1));
